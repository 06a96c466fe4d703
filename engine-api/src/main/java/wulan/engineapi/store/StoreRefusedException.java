package wulan.engineapi.store;

import java.io.IOException;

/**
 * A store declines a request, such as a merge that needs more disk space than is free. The store is
 * intact and stays open, so only the request fails.
 */
public final class StoreRefusedException extends IOException {
  public StoreRefusedException(String message) {
    super(message);
  }
}
