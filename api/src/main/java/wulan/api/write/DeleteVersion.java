package wulan.api.write;

/**
 * Identifies a delete in every index that has a copy of it.
 *
 * @param externalWrite false for a delete without a version that followed {@code externalVersion}
 */
public record DeleteVersion(String id, long externalVersion, boolean externalWrite) {}
