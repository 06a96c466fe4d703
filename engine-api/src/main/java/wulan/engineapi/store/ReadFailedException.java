package wulan.engineapi.store;

import java.io.IOException;

/**
 * The operating system has failed a read of a store file. The bytes can be intact, and a later read
 * can succeed, so this is not corruption.
 */
public final class ReadFailedException extends IOException {
  public ReadFailedException(String message, Throwable cause) {
    super(message, cause);
  }
}
