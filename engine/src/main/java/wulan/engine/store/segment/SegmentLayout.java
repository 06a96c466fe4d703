package wulan.engine.store.segment;

import wulan.engine.store.file.FileFormat;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;

/**
 * The metadata of a segment file. That file is a {@link wulan.engine.store.file.BlockFile} with the
 * section of its index, the records as frames, the {@link SegmentTables} and, if the heads are
 * compressed, their dictionary.
 *
 * @param slotCount the size of the hash table of IDs
 * @param recordsEndOffset the offset after the last record
 * @param headBytes the total length of the heads before compression
 * @param dictionaryPopulationCount how many heads the samples of the dictionary were drawn from
 */
public record SegmentLayout(
    int recordCount,
    int tombstoneCount,
    int docCount,
    int slotCount,
    int hashSeed,
    long recordsEndOffset,
    long headBytes,
    int dictionaryPopulationCount) {
  static final FileFormat FORMAT = new FileFormat("WulanSegment", 3);
  static final String INDEX_SECTION = "index";
  static final String PADDING_SECTION = "padding";
  static final String DICTIONARY_SECTION = "dictionary";
  static final Codec<SegmentLayout> CODEC = RecordCodec.getCodec(SegmentLayout.class);
}
