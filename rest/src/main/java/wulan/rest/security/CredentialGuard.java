package wulan.rest.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Base64;
import java.util.function.Supplier;
import wulan.rest.http.Access;
import wulan.rest.http.Authorizer;
import wulan.rest.http.RequestGuard;
import wulan.runtime.WulanException;
import wulan.state.ClusterView;

/**
 * Authenticates {@code Authorization: Basic} and {@code Authorization: ApiKey}, both followed by
 * the Base64 of {@code name:secret}. The built-in {@value #ADMIN_NAME} works without a cluster
 * state.
 */
public record CredentialGuard(Supplier<String> adminSecretHash, ClusterView clusterView)
    implements RequestGuard {
  public static final String ADMIN_NAME = "admin";

  static final String WRONG_SECRET = "unknown name or wrong secret";

  /** Permits everything, until the secret that the client has sent is replaced. */
  record AdminAuthorizer(String admittedHash, Supplier<String> currentHash) implements Authorizer {
    @Override
    public void authorizeRequest(Access access, String indexExpression) {}

    @Override
    public void repeatChecks() {
      if (!admittedHash.equals(currentHash.get())) {
        throw createUnauthenticated(WRONG_SECRET);
      }
    }
  }

  @Override
  public Authorizer admitRequest(HttpRequest request) {
    String[] header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "").split(" +", 2);
    if (header.length < 2
        || !(header[0].equalsIgnoreCase("Basic") || header[0].equalsIgnoreCase("ApiKey"))) {
      throw createUnauthenticated(
          "the request has no Authorization header of type Basic or ApiKey");
    }
    String[] nameAndSecret;
    try {
      nameAndSecret = new String(Base64.getDecoder().decode(header[1]), UTF_8).split(":", 2);
    } catch (IllegalArgumentException _) {
      throw createUnauthenticated("the Authorization header is not the Base64 of name:secret");
    }
    String name = nameAndSecret[0];
    String secret = nameAndSecret.length < 2 ? "" : nameAndSecret[1];
    if (!name.equals(ADMIN_NAME)) {
      return new CredentialAuthorizer(name, secret, clusterView);
    }
    String hash = adminSecretHash.get();
    if (!Secrets.matchesHash(secret, hash)) {
      throw createUnauthenticated(WRONG_SECRET);
    }
    return new AdminAuthorizer(hash, adminSecretHash);
  }

  static WulanException createUnauthenticated(String reason) {
    return new WulanException(401, "security_exception", reason);
  }
}
