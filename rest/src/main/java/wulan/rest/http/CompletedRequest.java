package wulan.rest.http;

import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link RequestObserver} learns of a request.
 *
 * @param route the path template, such as {@code /{index}/_search}; empty if none matched
 * @param access the privilege that the route declares, if any
 * @param uri the request target as the client has sent it
 * @param index the index expression that the request counts toward, or empty
 * @param auditDetail what the body has asked for, without values of documents; can be empty
 */
public record CompletedRequest(
    String method,
    String route,
    @Nullable Access access,
    String uri,
    String index,
    String auditDetail,
    Authorizer authorizer,
    @Nullable SocketAddress clientAddress,
    @Nullable String opaqueId,
    RestResponse response,
    long durationNanos) {}
