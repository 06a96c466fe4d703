package wulan.snapshot.repository;

import java.io.IOException;

/** A call to a repository has failed, and the same call can succeed later. */
public final class RepositoryUnavailableException extends IOException {
  public RepositoryUnavailableException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
