package wulan.engine.store.segment;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.value.ValueAppender;
import wulan.engine.store.value.ValueFileSet;
import wulan.engine.store.value.ValueReference;
import wulan.engineapi.source.OmittedValue;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueDigest;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.runtime.Limit;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;

/** A write or a tombstone as a segment has it. Immutable. */
public final class StoredRecord {
  /** The source in the header of a write. */
  public static final byte[] NO_SOURCE = new byte[0];

  /** A read of fewer bytes reserves no memory. */
  private static final long MIN_RESERVED_BYTES = 1 << 20;

  private final Operation header;
  private final @Nullable Head head;
  private final List<StoredValue> values;

  public StoredRecord(Operation header, @Nullable Head head, List<StoredValue> values) {
    this.header = header;
    this.head = head;
    this.values = values;
  }

  public static StoredRecord createTombstone(Operation delete) {
    return new StoredRecord(delete, null, List.of());
  }

  /**
   * Splits {@code source} into a head and values, and appends the values that it contains.
   *
   * @param previousValues has at least the values that {@code source} omits
   */
  public static StoredRecord storeSource(
      Operation write,
      PartialSource source,
      List<StoredValue> previousValues,
      ValueAppender appender)
      throws IOException {
    Map<ValueDigest, StoredValue> valuesByDigest = new HashMap<>();
    if (!source.isWhole()) {
      previousValues.forEach(value -> valuesByDigest.put(value.omitted().digest(), value));
      valuesByDigest.keySet().retainAll(source.collectDigests());
    }
    PartialSource split =
        source.omitLargeValues(
            (digest, offset) -> {
              if (!valuesByDigest.containsKey(digest)) {
                ValueReference reference =
                    appender.appendValue(source.json(), offset, digest.length());
                valuesByDigest.put(
                    digest,
                    new StoredValue(new OmittedValue(offset, digest), reference, write.seqNo()));
              }
              return true;
            });
    List<StoredValue> values = new ArrayList<>(split.omittedValues().size());
    for (OmittedValue omitted : split.omittedValues()) {
      StoredValue value = requireNonNull(valuesByDigest.get(omitted.digest()));
      values.add(new StoredValue(omitted, value.reference(), value.seqNo()));
    }
    return new StoredRecord(
        write.withSource(PartialSource.wrapWhole(NO_SOURCE)),
        Head.wrapJson(split.json()),
        List.copyOf(values));
  }

  /** Returns the operation, in which a write has an empty source. */
  public Operation getHeader() {
    return header;
  }

  /** Returns the large values in the order of their positions. A 0.1.0 segment has none. */
  public List<StoredValue> getValues() {
    return values;
  }

  /** Returns the source without any large value. Requires a write that was read with its head. */
  public PartialSource decodeHead() {
    byte[] json = requireNonNull(head).decodeJson();
    return values.isEmpty()
        ? PartialSource.wrapWhole(json)
        : new PartialSource(json, values.stream().map(StoredValue::omitted).toList());
  }

  /** Like {@link #decodeHead}, with the values that {@code selector} selects. */
  public PartialSource readSource(ValueFileSet files, ValueSelector selector) throws IOException {
    PartialSource source = decodeHead();
    return values.isEmpty() ? source : restoreValues(source, files, source.selectValues(selector));
  }

  /**
   * Like {@link #readSource}, for a request. It reserves memory for the head and the values before
   * it decompresses or reads them, and throws a 429 if the node has too little.
   */
  public PartialSource readRequestedSource(ValueFileSet files, ValueSelector selector)
      throws IOException {
    long headBytes =
        head == null || !hasCompressedHead() ? 0 : (long) head.length() + head.storedBytes().length;
    return readHead(headBytes, () -> readRequestedValues(decodeHead(), files, selector));
  }

  private PartialSource readRequestedValues(
      PartialSource source, ValueFileSet files, ValueSelector selector) throws IOException {
    if (values.isEmpty()) {
      return source;
    }
    BitSet selected = source.selectValues(selector);
    return readWithReservation(sumLengths(selected), () -> restoreValues(source, files, selected));
  }

  /**
   * Runs a request's {@code read} of a head, which allocates {@code byteCount}. No filter avoids
   * that read, so the reservation is capped to keep every stored document readable.
   */
  static <T> T readHead(long byteCount, IOSupplier<T> read) throws IOException {
    return readWithReservation(Math.min(byteCount, Limit.RESPONSE_MEMORY.getValue() / 2), read);
  }

  private static <T> T readWithReservation(long byteCount, IOSupplier<T> read) throws IOException {
    if (byteCount < MIN_RESERVED_BYTES) {
      return read.get();
    }
    try (MemoryBudget.Reservation reservation =
        MemoryBudgets.getCurrent().responses.createReservation()) {
      reservation.reserveBytes(byteCount);
      return read.get();
    }
  }

  /** Like {@link #decodeHead}, with the values that were written after {@code seqNo}. */
  public PartialSource readValuesAfter(ValueFileSet files, long seqNo) throws IOException {
    return restoreValues(decodeHead(), files, selectValuesAfter(seqNo));
  }

  /** Returns the total length of the values that were written after {@code seqNo}. */
  public long sumValueLengthsAfter(long seqNo) {
    return sumLengths(selectValuesAfter(seqNo));
  }

  private long sumLengths(BitSet selected) {
    return selected.stream()
        .mapToLong(index -> values.get(index).omitted().digest().length())
        .sum();
  }

  private BitSet selectValuesAfter(long seqNo) {
    BitSet selected = new BitSet();
    for (int index = 0; index < values.size(); index++) {
      selected.set(index, values.get(index).seqNo() > seqNo);
    }
    return selected;
  }

  /** Returns the bytes of {@code getValues().get(index)}. */
  byte[] readValue(ValueFileSet files, int index) throws IOException {
    return readValues(files, List.of(values.get(index)))[0];
  }

  private PartialSource restoreValues(PartialSource source, ValueFileSet files, BitSet selected)
      throws IOException {
    if (selected.isEmpty()) {
      return source;
    }
    Iterator<byte[]> loaded =
        List.of(readValues(files, selected.stream().mapToObj(values::get).toList())).iterator();
    return source.restoreValues(
        ValueSelector.ALL, index -> selected.get(index) ? loaded.next() : null);
  }

  private byte[][] readValues(ValueFileSet files, List<StoredValue> selected) throws IOException {
    return files.readValues(
        selected.stream().map(StoredValue::reference).toList(),
        selected.stream().mapToInt(value -> value.omitted().digest().length()).toArray(),
        header.id());
  }

  /** Returns whether {@code files} has every large value of the record. */
  public boolean hasValuesIn(ValueFileSet files) {
    return values.isEmpty() || values.stream().allMatch(value -> files.hasValue(value.reference()));
  }

  /** Returns null for a tombstone, and if the head was not requested. */
  @Nullable Head getHead() {
    return head;
  }

  /** Returns the length of the head before compression, or 0 without a head. */
  public int getHeadLength() {
    return head == null ? 0 : head.length();
  }

  boolean hasCompressedHead() {
    return head != null && head.dictionary() != null;
  }

  /** Requires a write that was read with its head. */
  StoredRecord decompressHead() {
    return withHead(Head.wrapJson(requireNonNull(head).decodeJson()));
  }

  StoredRecord withHead(@Nullable Head newHead) {
    return newHead == head ? this : new StoredRecord(header, newHead, values);
  }
}
