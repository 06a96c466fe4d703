package wulan.engine.store.segment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.file.BlockFile;
import wulan.engine.store.file.BlockFileWriter;
import wulan.engine.store.file.LostFrames;
import wulan.engine.store.file.StoreFiles;
import wulan.runtime.codec.FormatVersions;

/**
 * Copies a damaged segment into a file that matches its checksums. Unlike a merge, it builds no
 * index. Each record keeps its offset. The corrupt ones are {@link LostFrames}.
 */
public final class SegmentCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentCopier.class);

  private SegmentCopier() {}

  /** Returns the open copy, which has no deletions and is not yet durable. */
  public static DiskSegment copySegment(DiskSegment input, StoreFiles files) throws IOException {
    String name = StoreFiles.createFileName("segment");
    try (BlockFileWriter writer =
        new BlockFileWriter(files.getDirectory(), name, SegmentLayout.FORMAT)) {
      copySection(input.getBlocks(), SegmentLayout.INDEX_SECTION, writer);
      if (input.getBlocks().hasSection(SegmentLayout.PADDING_SECTION)) {
        writer.padToSector(SegmentLayout.PADDING_SECTION);
      }
      TombstoneParity.Writer parity =
          input.getBlocks().hasSection(TombstoneParity.SECTION)
              ? new TombstoneParity.Writer(writer)
              : null;
      IndexOutput output = writer.getFrameOutput();
      List<Long> lostRecords = copyRecords(input, output, parity == null ? output : parity);
      if (parity != null) {
        parity.writeSection();
      }
      copySection(input.getBlocks(), SegmentTables.SECTION, writer);
      copySection(input.getBlocks(), SegmentLayout.DICTIONARY_SECTION, writer);
      LostFrames.writeIds(writer, lostRecords);
      if (!lostRecords.isEmpty()) {
        LOGGER.error(
            "{} records of {} are lost, among them current or earlier versions of the documents {}",
            lostRecords.size(),
            files.getDirectory().getPath().resolve(input.getName()),
            input.findIndexedIds(lostRecords).values());
      }
      return writer.finishFile(
          SegmentLayout.CODEC.encodeVersioned(input.getLayout(), FormatVersions.BASE),
          _ -> DiskSegment.openWrittenFile(files, name));
    }
  }

  /** Returns the corrupt records. */
  private static List<Long> copyRecords(
      DiskSegment input, DataOutput output, DataOutput tombstoneOutput) throws IOException {
    List<Long> corruptRecords = new ArrayList<>();
    for (int record = 0; record < input.getRecordCount(); record++) {
      byte[] bytes = input.readUnverifiedRecord(record);
      if (!input.isIntactRecord(bytes)) {
        byte[] restored = input.restoreTombstone(record);
        if (restored == null) {
          corruptRecords.add((long) record);
        } else {
          bytes = restored;
        }
      }
      (input.getDoc(record) == Segment.NONE ? tombstoneOutput : output)
          .writeBytes(bytes, bytes.length);
    }
    return corruptRecords;
  }

  private static void copySection(BlockFile source, String name, BlockFileWriter writer)
      throws IOException {
    if (source.hasSection(name)) {
      IndexInput input = source.getSection(name).openInput();
      try (IndexOutput output =
          name.equals(SegmentLayout.INDEX_SECTION)
              ? writer.createSection(name)
              : writer.createSectionWithParity(name)) {
        output.copyBytes(input, input.length());
      }
    }
  }
}
