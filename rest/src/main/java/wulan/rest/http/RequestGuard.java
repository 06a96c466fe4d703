package wulan.rest.http;

import io.netty.handler.codec.http.HttpRequest;

/** Admits or refuses a request by its headers, before its body is read. Thread-safe. */
@FunctionalInterface
public interface RequestGuard {
  /** Returns the client's privileges, or throws a 401 or 403. */
  Authorizer admitRequest(HttpRequest request);
}
