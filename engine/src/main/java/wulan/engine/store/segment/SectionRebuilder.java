package wulan.engine.store.segment;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.util.BytesRef;
import wulan.engine.index.format.StoredIndex;
import wulan.engine.store.MetaFields;
import wulan.engine.store.file.BlockFile;
import wulan.engine.store.file.ReadableFile;
import wulan.engine.store.file.SectionEntry;
import wulan.engine.store.file.StoreDirectory;
import wulan.engineapi.store.Operation;
import wulan.runtime.disk.CorruptDataException;

/**
 * Supplies the tables or the dictionary of a segment whose parity cannot restore them. A segment of
 * release 0.2.0 has no parity.
 */
record SectionRebuilder(
    StoreDirectory directory, ReadableFile file, SegmentLayout layout, List<SectionEntry> sections)
    implements BlockFile.Rebuilder {
  @Override
  public byte[] rebuildSection(BlockFile blocks, SectionEntry section) throws IOException {
    try {
      return switch (section.name()) {
        case SegmentTables.SECTION -> rebuildTables(blocks, Math.toIntExact(section.length()));
        case SegmentLayout.DICTIONARY_SECTION -> readEqualSection(section);
        case SegmentLayout.PADDING_SECTION -> new byte[Math.toIntExact(section.length())];
        default -> BlockFile.Rebuilder.NONE.rebuildSection(blocks, section);
      };
    } catch (UncheckedIOException exception) {
      throw requireNonNull(exception.getCause());
    }
  }

  /** Needs the index, and the header of every record. */
  private byte[] rebuildTables(BlockFile blocks, int length) throws IOException {
    long offset = SegmentLayout.FORMAT.getHeaderLength();
    TermsEnum ids = TermsEnum.EMPTY;
    for (SectionEntry section : sections) {
      if (section.name().equals(SegmentLayout.INDEX_SECTION)) {
        offset = section.offset() + section.length();
        StoredIndex index = new StoredIndex(blocks.getSection(section.name()));
        ids = requireNonNull(index.findTerms(MetaFields.ID)).iterator();
      } else if (section.name().equals(SegmentLayout.PADDING_SECTION)) {
        offset = section.offset() + section.length();
      }
    }
    SegmentTables.Builder tables =
        new SegmentTables.Builder(layout.recordCount(), layout.docCount(), layout.hashSeed());
    ReadAheadBuffer source = new ReadAheadBuffer(file, layout.recordsEndOffset());
    for (int record = 0; record < layout.recordCount(); record++) {
      int recordLength = RecordFormat.measureRecord(source, offset, layout.recordsEndOffset());
      Operation header =
          RecordFormat.readRecord(source, offset, recordLength, false, null).getHeader();
      tables.addRecord(offset, header.isDelete() ? Segment.NONE : findDoc(ids, header.id()));
      tables.addId(header.id(), record);
      offset += recordLength;
    }
    byte[] bytes = new byte[length];
    tables.writeTables(new ByteArrayDataOutput(bytes));
    return bytes;
  }

  private int findDoc(TermsEnum ids, String id) throws IOException {
    if (!ids.seekExact(new BytesRef(id))) {
      throw new CorruptDataException("the index of %s lacks document [%s]".formatted(file, id));
    }
    return ids.postings(null, PostingsEnum.NONE).nextDoc();
  }

  /** Segments mostly share their dictionary, so another file of the store can have it intact. */
  private byte[] readEqualSection(SectionEntry expected) throws IOException {
    for (String name : directory.listFiles()) {
      if (!name.startsWith("segment") || name.equals(file.getName())) {
        continue;
      }
      try (ReadableFile other = new ReadableFile(directory, name)) {
        for (SectionEntry section : BlockFile.readContents(other).sections()) {
          if (section.name().equals(expected.name()) && section.length() == expected.length()) {
            byte[] bytes = other.readBytes(section.offset(), (int) section.length());
            int[] checksums = {ReadableFile.computeChecksum(bytes, 0, bytes.length)};
            if (Arrays.equals(checksums, expected.blockChecksums())) {
              return bytes;
            }
          }
        }
      } catch (CorruptDataException | NoSuchFileException _) {
        // The file can be unfinished, deleted or of layout 2.
      }
    }
    throw new CorruptDataException("no other segment has the dictionary of " + file);
  }
}
