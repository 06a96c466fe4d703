package wulan.rest.security;

import static wulan.runtime.LogLimiter.quoteText;

import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.rest.http.Access;
import wulan.rest.http.Authorizer;
import wulan.rest.http.CompletedRequest;
import wulan.rest.http.RequestObserver;
import wulan.runtime.LogLimiter;
import wulan.runtime.task.Scheduler;

/** Logs who has changed the cluster or many documents at once, and who was refused. Thread-safe. */
public final class AuditLog implements RequestObserver {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

  /** The routes without {@link Access#ADMIN} that create an index or change many documents. */
  private static final Set<String> AUDITED_ROUTES =
      Set.of("/{index}", "/{index}/_delete_by_query", "/{index}/_update_by_query");

  private final Scheduler clock;
  private final LogLimiter refusalLimiter = new LogLimiter();

  public AuditLog(Scheduler clock) {
    this.clock = clock;
  }

  /**
   * A change is logged with any status but a refusal's, because one that times out can take effect.
   */
  @Override
  public void onRequestCompleted(CompletedRequest request) {
    int status = request.response().status();
    if (status == 401 || status == 403) {
      long suppressedCount = refusalLimiter.acquireLine(clock.getNanos());
      if (suppressedCount >= 0) {
        LOG.warn("refused: {} suppressed={}", describeRequest(request), suppressedCount);
      }
    } else if (isChange(request)) {
      LOG.info("change: {} detail={}", describeRequest(request), quoteText(request.auditDetail()));
    }
  }

  private static boolean isChange(CompletedRequest request) {
    return !request.auditDetail().isEmpty()
        || ((request.access() == Access.ADMIN || AUDITED_ROUTES.contains(request.route()))
            && !request.method().equals("GET")
            && !request.method().equals("HEAD"));
  }

  /** The query string is omitted, because it can hold a search's values. */
  private String describeRequest(CompletedRequest request) {
    return "credential=%s client=%s method=%s path=%s status=%d opaque_id=%s"
        .formatted(
            quoteText(getCredentialName(request.authorizer())),
            request.clientAddress() instanceof InetSocketAddress address
                ? address.getAddress().getHostAddress()
                : "unknown",
            quoteText(request.method()),
            quoteText(request.uri().split("\\?", 2)[0]),
            request.response().status(),
            quoteText(Objects.requireNonNullElse(request.opaqueId(), "")));
  }

  private static String getCredentialName(Authorizer authorizer) {
    return authorizer instanceof CredentialGuard.AdminAuthorizer
        ? CredentialGuard.ADMIN_NAME
        : authorizer.getClientName();
  }
}
