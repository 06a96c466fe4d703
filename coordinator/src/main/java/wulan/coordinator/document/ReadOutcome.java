package wulan.coordinator.document;

import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.Failure;
import wulan.state.index.IndexMetadata;

/**
 * The outcome of one {@link DocumentRead}: a document, a failure, or neither if it is missing.
 *
 * @param index the concrete index; null if the name could not be resolved
 */
public record ReadOutcome(
    @Nullable IndexMetadata index, @Nullable StoredDocument document, @Nullable Failure failure) {}
