package wulan.engineapi.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static wulan.engineapi.source.OmittedValue.PLACEHOLDER_LENGTH;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.api.document.JsonCursor;

/**
 * A source in which placeholders stand for some large values. Restoring those values gives every
 * byte of the source. Immutable.
 *
 * @param json valid JSON, which is the whole source if no value is omitted
 * @param omittedValues in ascending order of offset
 */
public record PartialSource(byte[] json, List<OmittedValue> omittedValues) {
  /** Supplies the bytes of omitted values. */
  public interface ValueLoader {
    /** Returns the value {@code omittedValues().get(index)}, or null to leave it omitted. */
    byte @Nullable [] loadValue(int index) throws IOException;
  }

  /** Changes a source. */
  public interface JsonEditor {
    /** Returns null to change nothing. */
    byte @Nullable [] editJson(byte[] json);
  }

  /** Decides about the large values of a source. */
  public interface ValueConsumer<E extends Exception> {
    /** Returns whether to omit the value that starts at {@code offset} of the source's JSON. */
    boolean acceptValue(ValueDigest digest, int offset) throws E;
  }

  private static final ValueDigest ANY_DIGEST = new ValueDigest(0, 0, 0);
  private static final Comparator<OmittedValue> OFFSET_ORDER =
      Comparator.comparingInt(OmittedValue::offset);

  public static PartialSource wrapWhole(byte[] source) {
    return new PartialSource(source, List.of());
  }

  /** Returns false if {@code source} is too short to have a large value. */
  public static boolean canHaveLargeValues(byte[] source) {
    return source.length >= LargeValues.MIN_VALUE_BYTES;
  }

  public boolean isWhole() {
    return omittedValues.isEmpty();
  }

  /** Returns the length of the whole source. */
  public long computeWholeLength() {
    return computeWholeLength(0, json.length);
  }

  /** Returns the length that the range {@code [start, end)} of the JSON has in the whole source. */
  public long computeWholeLength(int start, int end) {
    long length = (long) end - start;
    if (isWhole()) {
      return length;
    }
    for (OmittedValue value :
        omittedValues.subList(countPlaceholdersBefore(start), countPlaceholdersBefore(end))) {
      length += value.digest().length() - PLACEHOLDER_LENGTH;
    }
    return length;
  }

  /** Returns the digests of the omitted values. */
  public Set<ValueDigest> collectDigests() {
    Set<ValueDigest> digests = new HashSet<>();
    omittedValues.forEach(value -> digests.add(value.digest()));
    return digests;
  }

  /** Returns this source without the large values that {@code previous} omits. */
  public PartialSource omitValuesOf(PartialSource previous) {
    Set<ValueDigest> omitted = previous.collectDigests();
    return omitted.isEmpty() ? this : omitLargeValues((digest, _) -> omitted.contains(digest));
  }

  /**
   * Returns the source that {@code editor} makes of this one, or null if that returns null. The
   * editor sees each omitted value as a string, which it can keep as an object's member or drop.
   *
   * @param editorInput whatever else the editor can put into its result
   */
  public @Nullable PartialSource editJson(byte[] editorInput, JsonEditor editor) {
    if (isWhole()) {
      byte[] edited = editor.editJson(json);
      return edited == null ? null : wrapWhole(edited);
    }
    // No input can contain its own digest, so no input contains a marker.
    String markerPrefix =
        "\""
            + HexFormat.of().toHexDigits(ValueDigest.computeDigest(json, 0, json.length).highBits())
            + HexFormat.of()
                .toHexDigits(
                    ValueDigest.computeDigest(editorInput, 0, editorInput.length).highBits())
            + ":";
    List<Edit> edits = new ArrayList<>();
    for (OmittedValue value : omittedValues) {
      byte[] marker = (markerPrefix + edits.size() + "\"").getBytes(ISO_8859_1);
      edits.add(new Edit(value.offset(), PLACEHOLDER_LENGTH, marker, null));
    }
    byte[] edited = editor.editJson(applyEdits(edits).json);
    if (edited == null) {
      return null;
    }
    edits.clear();
    String text = new String(edited, ISO_8859_1);
    for (int start = text.indexOf(markerPrefix);
        start >= 0;
        start = text.indexOf(markerPrefix, start + 1)) {
      int indexStart = start + markerPrefix.length();
      int indexEnd = text.indexOf('"', indexStart);
      OmittedValue value = omittedValues.get(Integer.parseInt(text, indexStart, indexEnd, 10));
      byte[] placeholder =
          Arrays.copyOfRange(json, value.offset(), value.offset() + PLACEHOLDER_LENGTH);
      edits.add(new Edit(start, indexEnd + 1 - start, placeholder, value.digest()));
    }
    return wrapWhole(edited).applyEdits(edits);
  }

  /** Returns this source without those of its large values that {@code consumer} accepts. */
  public <E extends Exception> PartialSource omitLargeValues(ValueConsumer<E> consumer) throws E {
    List<Edit> edits = new ArrayList<>();
    for (LargeValues.Range range : LargeValues.findRanges(this)) {
      int length = range.end() - range.start();
      ValueDigest digest = ValueDigest.computeDigest(json, range.start(), length);
      if (consumer.acceptValue(digest, range.start())) {
        byte[] placeholder = {json[range.start()], json[range.end() - 1]};
        edits.add(new Edit(range.start(), length, placeholder, digest));
      }
    }
    return applyEdits(edits);
  }

  /** Returns this source with the values that {@code selector} selects and {@code loader} has. */
  public PartialSource restoreValues(ValueSelector selector, ValueLoader loader)
      throws IOException {
    List<Edit> edits = new ArrayList<>();
    BitSet selected = selectValues(selector);
    for (int index = selected.nextSetBit(0); index >= 0; index = selected.nextSetBit(index + 1)) {
      byte[] value = loader.loadValue(index);
      if (value != null) {
        edits.add(new Edit(omittedValues.get(index).offset(), PLACEHOLDER_LENGTH, value, null));
      }
    }
    return applyEdits(edits);
  }

  /** Like {@link #restoreValues}, with the values that are present in {@code previous}. */
  public PartialSource restoreValuesFrom(ValueSelector selector, PartialSource previous)
      throws IOException {
    Set<Integer> lengths = new HashSet<>();
    selectValues(selector).stream()
        .forEach(index -> lengths.add(omittedValues.get(index).digest().length()));
    if (lengths.isEmpty()) {
      return this;
    }
    Map<ValueDigest, Integer> offsets = new HashMap<>();
    previous.collectOffsets(0, lengths, offsets);
    return restoreValues(
        selector,
        index -> {
          ValueDigest digest = omittedValues.get(index).digest();
          Integer offset = offsets.get(digest);
          return offset == null
              ? null
              : Arrays.copyOfRange(previous.json, offset, offset + digest.length());
        });
  }

  /** Returns the indexes of the omitted values that {@code selector} selects. */
  public BitSet selectValues(ValueSelector selector) {
    BitSet selected = new BitSet();
    if (selector == ValueSelector.ALL) {
      selected.set(0, omittedValues.size());
    } else if (selector != ValueSelector.NONE && !isWhole()) {
      selectMembers(0, new ArrayList<>(), selector, selected);
    }
    return selected;
  }

  /** Returns whether a placeholder starts in {@code [start, end)}. */
  boolean hasPlaceholder(int start, int end) {
    int index = countPlaceholdersBefore(start);
    return index < omittedValues.size() && omittedValues.get(index).offset() < end;
  }

  private int countPlaceholdersBefore(int offset) {
    int index =
        Collections.binarySearch(omittedValues, new OmittedValue(offset, ANY_DIGEST), OFFSET_ORDER);
    return index < 0 ? -index - 1 : index;
  }

  private void selectMembers(
      int objectOffset, List<String> keys, ValueSelector selector, BitSet selected) {
    for (JsonCursor cursor = new JsonCursor(json, objectOffset); cursor.advanceToken(); ) {
      int start = cursor.getValueStart();
      if (hasPlaceholder(start, cursor.getValueEnd())) {
        int index = countPlaceholdersBefore(start);
        keys.add(cursor.getKey());
        if (omittedValues.get(index).offset() == start) {
          selected.set(index, selector.selectsValue(keys, json[start]));
        } else {
          selectMembers(start, keys, selector, selected);
        }
        keys.removeLast();
      }
    }
  }

  /** Adds the members, at any depth of an object, whose values have one of the {@code lengths}. */
  private void collectOffsets(
      int objectOffset, Set<Integer> lengths, Map<ValueDigest, Integer> offsets) {
    for (JsonCursor cursor = new JsonCursor(json, objectOffset); cursor.advanceToken(); ) {
      int start = cursor.getValueStart();
      int length = cursor.getValueEnd() - start;
      if (lengths.contains(length)) {
        offsets.put(ValueDigest.computeDigest(json, start, length), start);
      }
      if (cursor.isObjectValue()) {
        collectOffsets(start, lengths, offsets);
      }
    }
  }

  /**
   * Replaces {@code length} bytes at {@code offset}, and with them a placeholder at that offset.
   *
   * @param digest null unless {@code replacement} is the placeholder of that value
   */
  private record Edit(int offset, int length, byte[] replacement, @Nullable ValueDigest digest) {}

  /** Applies {@code edits}, which ascend and do not overlap. */
  private PartialSource applyEdits(List<Edit> edits) {
    if (edits.isEmpty()) {
      return this;
    }
    long resultLength = json.length;
    for (Edit edit : edits) {
      resultLength += edit.replacement().length - edit.length();
    }
    byte[] result = new byte[Math.toIntExact(resultLength)];
    List<OmittedValue> omitted = new ArrayList<>();
    int position = 0;
    int shift = 0;
    for (int editIndex = 0; editIndex <= edits.size(); editIndex++) {
      Edit edit = editIndex < edits.size() ? edits.get(editIndex) : null;
      int end = edit == null ? json.length : edit.offset();
      System.arraycopy(json, position, result, position + shift, end - position);
      for (OmittedValue value :
          omittedValues.subList(countPlaceholdersBefore(position), countPlaceholdersBefore(end))) {
        omitted.add(new OmittedValue(value.offset() + shift, value.digest()));
      }
      if (edit != null) {
        System.arraycopy(edit.replacement(), 0, result, end + shift, edit.replacement().length);
        if (edit.digest() != null) {
          omitted.add(new OmittedValue(end + shift, edit.digest()));
        }
        position = end + edit.length();
        shift += edit.replacement().length - edit.length();
      }
    }
    return new PartialSource(result, List.copyOf(omitted));
  }
}
