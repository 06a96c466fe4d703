package wulan.coordinator.document;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import wulan.state.index.IndexMetadata;

/** Serves the {@code stored_fields} of a get. CPU-bound and thread-safe. */
@FunctionalInterface
public interface StoredFieldExtractor {
  /** Returns the values of each stored field that matches one of {@code patterns}, by name. */
  ObjectNode extractFields(IndexMetadata index, List<String> patterns, byte[] source);
}
