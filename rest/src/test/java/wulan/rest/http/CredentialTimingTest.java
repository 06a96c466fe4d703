package wulan.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCountUtil;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.rest.cluster.ReadinessHandler;
import wulan.rest.security.CredentialGuard;
import wulan.rest.security.Secrets;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.Credential;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** Changes the cluster state and the lease between the steps of a request. */
class CredentialTimingTest {
  private static final String SECRET = "secret";

  private final StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
  private final List<Callback<ClusterState>> leaseWaiters = new ArrayList<>();
  private final List<Callback<RestResponse>> startedActions = new ArrayList<>();
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final MemoryBudgets memory = new MemoryBudgets();
  private final BodyBudget budget = new BodyBudget(memory, 100 << 20);
  private final long defaultRequestMemory = Limit.REQUEST_MEMORY.getValue();
  private final long defaultResponseMemory = Limit.RESPONSE_MEMORY.getValue();
  private final List<ChannelPromise> unfinishedWrites = new ArrayList<>();
  private String adminSecret = SECRET;
  private boolean leased = true;
  private boolean recentlyLeased;
  private HttpServer server;

  private final class ScriptedView implements ClusterView {
    @Override
    public ClusterState getState() {
      return builder.getState();
    }

    @Override
    public boolean hasLease() {
      return leased;
    }

    @Override
    public boolean hasRecentLease() {
      return leased || recentlyLeased;
    }

    @Override
    public void addListener(Listener listener) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void awaitState(
        Predicate<ClusterState> condition, long timeoutNanos, Callback<ClusterState> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void awaitLease(long timeoutNanos, Callback<ClusterState> callback) {
      leaseWaiters.add(callback);
    }
  }

  @BeforeEach
  void createServer() {
    RestHandler handler =
        request -> {
          request.getBody();
          request.getString("index");
          return startedActions::add;
        };
    RestRouter router = new RestRouter();
    router.registerRoute("PUT", Access.WRITE, handler, "/{index}/_doc");
    router.registerRoute("GET", Access.READ, handler, "/{index}/_doc");
    router.registerRoute(
        "GET", Access.READ, RestHandler.markDiagnostic(handler), "/{index}/_metrics");
    router.registerRoute(
        "POST",
        null,
        request -> {
          request
              .getAuthorizer()
              .authorizeRequest(Access.WRITE, request.getJsonBody().path("index").asText());
          return startedActions::add;
        },
        "/_bulk");
    router.registerRoute("GET", null, handler, ReadinessHandler.PATH);
    Scheduler inlineLoop =
        (Scheduler)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Scheduler.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("executeTask")) {
                    ((Runnable) arguments[0]).run();
                  }
                  return 0L;
                });
    server =
        new HttpServer(
            router,
            inlineLoop,
            memory,
            Runnable::run,
            ReadinessHandler.exemptProbe(
                new CredentialGuard(() -> Secrets.hashSecret(adminSecret), new ScriptedView())),
            _ -> {},
            new ActiveRequests(ReadinessHandler.PATH),
            new RequestPacer(),
            null,
            Runnable::run,
            100 << 20);
    createCredential("site");
  }

  @AfterEach
  void closeChannels() {
    completeActions();
    unfinishedWrites.forEach(ChannelPromise::setSuccess);
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    Limit.RESPONSE_MEMORY.setValue(defaultResponseMemory);
    Limit.REQUEST_MEMORY.setValue(defaultRequestMemory);
  }

  @Test
  void refusesACredentialThatIsDeletedBeforeTheBodyArrives() {
    EmbeddedChannel channel = openChannel(formatHeaders("PUT /listings/_doc", "site", 2));
    deleteCredential();

    sendText(channel, "{}");

    assertThat(readStatuses(channel)).containsExactly(401);
    assertThat(startedActions).isEmpty();
  }

  @Test
  void refusesAnAdminSecretThatIsReplacedBeforeTheBodyArrives() {
    EmbeddedChannel channel = openChannel(formatHeaders("PUT /listings/_doc", "admin", 2));
    adminSecret = "replacement";

    sendText(channel, "{}");

    assertThat(readStatuses(channel)).containsExactly(401);
    assertThat(startedActions).isEmpty();
  }

  @Test
  void refusesAGetOfAnAliasThatIsFilteredBeforeTheBodyArrives() {
    EmbeddedChannel channel = openChannel(formatHeaders("GET /listings/_doc", "site", 2));
    createFilteredAlias();

    sendText(channel, "{}");

    assertThat(readStatuses(channel)).containsExactly(403);
    assertThat(startedActions).isEmpty();
  }

  @Test
  void withholdsOnlyTheResponseOfAReadIfTheAliasIsFilteredMeanwhile() {
    EmbeddedChannel read = openChannel(formatHeaders("GET /listings/_doc", "site", 0));
    EmbeddedChannel write = openChannel(formatHeaders("PUT /listings/_doc", "site", 0));
    createFilteredAlias();

    completeActions();

    assertThat(readStatuses(read)).containsExactly(403);
    assertThat(readStatuses(write)).containsExactly(200);
  }

  /** A waiting write reports the failure of this check as its outcome. */
  @Test
  void repeatedCheckRefusesADeletedCredentialWhileTheLeaseHasLapsed() {
    HttpRequest request =
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.PUT, "/listings/_doc");
    request
        .headers()
        .set(
            "Authorization",
            "Basic "
                + Base64.getEncoder()
                    .encodeToString(("site:" + SECRET).getBytes(StandardCharsets.UTF_8)));
    Authorizer authorizer =
        new CredentialGuard(() -> Secrets.hashSecret(SECRET), new ScriptedView())
            .admitRequest(request);
    deleteCredential();
    leased = false;

    assertThatThrownBy(authorizer::repeatChecks)
        .isInstanceOfSatisfying(
            WulanException.class,
            refusal -> assertThat(refusal.getFailure().status()).isEqualTo(401));
  }

  @Test
  void decidesNothingOnAStateWithoutALease() {
    leased = false;
    EmbeddedChannel oldClient = openChannel(formatHeaders("PUT /listings/_doc", "site", 0));
    EmbeddedChannel newClient = openChannel(formatHeaders("PUT /listings/_doc", "successor", 0));
    assertThat(readStatuses(newClient)).containsExactly(503);

    deleteCredential();
    leased = true;
    leaseWaiters.forEach(waiter -> waiter.onSuccess(builder.getState()));

    assertThat(readStatuses(oldClient)).containsExactly(401);
    assertThat(startedActions).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalAfterAShortPauseWaitsForTheLease(boolean missesAState) {
    startLapse();
    EmbeddedChannel client = openChannel(formatHeaders("PUT /listings/_doc", "successor", 0));
    assertThat(readStatuses(client)).isEmpty();

    ClusterState state = builder.getState();
    StateDelta delta = new StateDelta(1, state.version() + 1, state.hash(), List.of());
    confirmLeaseLate(client, missesAState ? state.applyDelta(delta, delta.toBytes()) : state);

    assertThat(readStatuses(client)).containsExactly(401);
  }

  @Test
  void acceptsACredentialThatWasCreatedDuringAShortPause() {
    startLapse();
    String request = formatHeaders("PUT /listings/_doc", "successor", 2) + "{}";
    EmbeddedChannel client = openChannel(request + request);
    assertThat(readStatuses(client)).isEmpty();
    assertThat(client.config().isAutoRead()).isFalse();

    createCredential("successor");
    for (int i = 0; i < 2; i++) {
      confirmLeaseLate(client, builder.getState());
      completeActions();
    }

    assertThat(readStatuses(client)).containsExactly(200, 200);
    assertThat(client.config().isAutoRead()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksABodyAgainOnTheStateThatAShortPauseHasDelayed(boolean permitted) {
    startLapse();
    String body = "{\"index\":\"sellers\"}";
    EmbeddedChannel client =
        openChannel(formatHeaders("POST /_bulk", "site", body.length()) + body);
    assertThat(readStatuses(client)).isEmpty();

    Credential.Grant grant =
        new Credential.Grant(Credential.Role.WRITE, permitted ? "sellers" : "other");
    builder.applyChange(
        new StateChange.PutCredential(
            "site", new Credential(Secrets.hashSecret(SECRET), List.of(grant))));
    confirmLeaseLate(client, builder.getState());
    completeActions();
    confirmLeaseLate(client, builder.getState());

    assertThat(readStatuses(client)).containsExactly(permitted ? 200 : 403);
  }

  /** The lease that covered the start of the request makes every later state recent enough. */
  @Test
  void lapseAfterTheStartOfAReadDelaysNoRefusal() {
    EmbeddedChannel read = openChannel(formatHeaders("GET /listings/_doc", "site", 0));
    startLapse();
    createFilteredAlias();

    completeActions();

    assertThat(readStatuses(read)).containsExactly(403);
  }

  private void startLapse() {
    leased = false;
    recentlyLeased = true;
  }

  /** Ends each wait with a lease that has already expired, until {@code client} starts no more. */
  private void confirmLeaseLate(EmbeddedChannel client, ClusterState state) {
    client.runPendingTasks();
    while (!leaseWaiters.isEmpty()) {
      leaseWaiters.removeFirst().onSuccess(state);
      client.runPendingTasks();
    }
  }

  @Test
  void servesDiagnosticsAndTheBuiltInAdminWithoutALease() {
    leased = false;
    openChannel(formatHeaders("GET /listings/_metrics", "site", 0));
    openChannel(formatHeaders("PUT /listings/_doc", CredentialGuard.ADMIN_NAME, 0));

    assertThat(startedActions).hasSize(2);
  }

  @Test
  void reservesNoMemoryForTheBodyOfAProbe() {
    long reservedBytes = memory.heap.getUsedBytes();
    EmbeddedChannel channel =
        openChannel(formatHeaders("GET /_ready", "unknown", 100_001) + " ".repeat(100_000));
    assertThat(memory.heap.getUsedBytes()).isEqualTo(reservedBytes);

    sendText(channel, " ");
    completeActions();

    assertThat(readStatuses(channel)).containsExactly(200);
  }

  @Test
  void discardsTheBodyOfARequestWithoutACredential() {
    long reservedBytes = memory.heap.getUsedBytes();
    EmbeddedChannel channel =
        openChannel(formatHeaders("GET /listings/_doc", "unknown", 100_001) + " ".repeat(100_000));
    assertThat(memory.heap.getUsedBytes()).isEqualTo(reservedBytes);

    sendText(channel, " ");
    completeActions();

    assertThat(readStatuses(channel)).containsExactly(401);
  }

  @Test
  void queuesFewPipelinedRequestsWithoutACredential() {
    EmbeddedChannel channel =
        openChannel(
            formatHeaders("GET /_ready", "unknown", 0)
                + formatHeaders("GET /listings/_doc", "unknown", 0).repeat(1000));

    completeActions();

    assertThat(readStatuses(channel)).hasSizeBetween(2, 20);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void countsTheParsedSizeOfSmallBodies() {
    Limit.REQUEST_MEMORY.setValue(1 << 20);
    String body = "[" + "0,".repeat(1500) + "0]";
    String request = formatHeaders("PUT /listings/_doc", "site", body.length()) + body;
    List<EmbeddedChannel> senders =
        List.of(openChannel(request), openChannel(request), openChannel(request));

    completeActions();

    assertThat(senders).flatMap(sender -> readStatuses(sender)).containsExactly(200, 200, 429);
  }

  @Test
  void servesOtherCredentialsWhileOneHoldsAllRequestMemory() {
    int bodyBytes = 1 << 20;
    Limit.REQUEST_MEMORY.setValue((long) bodyBytes * BodyBudget.HEAP_BYTES_PER_BODY_BYTE);
    createCredential("other");
    openChannel(formatHeaders("PUT /listings/_doc", "site", bodyBytes) + " ".repeat(bodyBytes - 1));

    EmbeddedChannel same = openChannel(formatHeaders("PUT /listings/_doc", "site", 2) + "{}");
    EmbeddedChannel other = openChannel(formatHeaders("PUT /listings/_doc", "other", 2) + "{}");
    completeActions();

    assertThat(readStatuses(same)).containsExactly(429);
    assertThat(readStatuses(other)).containsExactly(200);
  }

  @Test
  void servesOtherIndicesWhileTheRequestsOfOneAreUnanswered() {
    Limit.REQUEST_MEMORY.setValue(1 << 20);
    String body = "[" + "0,".repeat(100) + "0]";
    List<EmbeddedChannel> waitingSenders = new ArrayList<>();
    while (waitingSenders.size() < 100) {
      waitingSenders.add(
          openChannel(formatHeaders("PUT /listings/_doc", "admin", body.length()) + body));
    }

    EmbeddedChannel other =
        openChannel(formatHeaders("PUT /sellers/_doc", "admin", body.length()) + body);
    completeActions();

    assertThat(waitingSenders).flatMap(sender -> readStatuses(sender)).containsOnly(200, 429);
    assertThat(readStatuses(other)).containsExactly(200);
  }

  @Test
  void servesOtherIndicesWhileTheResponsesOfOneAreUnread() {
    Limit.RESPONSE_MEMORY.setValue(16 << 20);
    RestResponse response = RestResponse.ofText(200, "x".repeat(2 << 20));
    List<Integer> statuses = new ArrayList<>();
    for (int count = 0; count <= 20; count++) {
      String requestLine = count < 20 ? "GET /listings/_doc" : "GET /sellers/_doc";
      EmbeddedChannel channel = openChannel(formatHeaders(requestLine, "admin", 0));
      channel
          .pipeline()
          .addBefore(
              channel.pipeline().context(HttpConnection.class).name(),
              "client that does not read",
              new ChannelOutboundHandlerAdapter() {
                @Override
                public void write(
                    ChannelHandlerContext context, Object message, ChannelPromise promise) {
                  statuses.add(((HttpResponse) message).status().code());
                  ReferenceCountUtil.release(message);
                  unfinishedWrites.add(promise);
                }
              });
      startedActions.removeFirst().onSuccess(response);
      channel.runPendingTasks();
    }

    assertThat(statuses.subList(0, 20)).containsOnly(200, 429);
    assertThat(statuses.get(20)).isEqualTo(200);
  }

  @Test
  void sendsContinueAfterTheResponsesToEarlierRequests() {
    String expecting =
        formatHeaders("PUT /listings/_doc", "site", 2)
            .replace("\r\n\r\n", "\r\nExpect: 100-continue\r\n\r\n");
    EmbeddedChannel channel =
        openChannel(formatHeaders("GET /listings/_doc", "site", 0) + expecting);

    completeActions();

    assertThat(readStatuses(channel)).containsExactly(200, 100);
  }

  private void createCredential(String name) {
    Credential.Grant grant = new Credential.Grant(Credential.Role.WRITE, "listings");
    builder.applyChange(
        new StateChange.PutCredential(
            name, new Credential(Secrets.hashSecret(SECRET), List.of(grant))));
  }

  private void deleteCredential() {
    builder.applyChange(new StateChange.PutCredential("site", null));
  }

  private void createFilteredAlias() {
    TreeMap<String, Alias> aliases = new TreeMap<>();
    aliases.put("listings", new Alias("listings", Json.createObject(), null, null, null, null));
    builder.applyChange(
        new StateChange.PutIndex(
            new IndexMetadata(
                new IndexUuid(1), "all", 1, 0, Settings.EMPTY, Mapping.EMPTY, aliases)));
  }

  private void completeActions() {
    while (!startedActions.isEmpty()) {
      startedActions.removeFirst().onSuccess(RestResponse.ofText(200, ""));
      channels.forEach(EmbeddedChannel::runPendingTasks);
    }
  }

  private static String formatHeaders(String requestLine, String credentialName, int bodyBytes) {
    return "%s HTTP/1.1\r\nAuthorization: Basic %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
        .formatted(
            requestLine,
            Base64.getEncoder().encodeToString((credentialName + ":" + SECRET).getBytes(UTF_8)),
            bodyBytes);
  }

  private EmbeddedChannel openChannel(String text) {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(new HttpDecoderConfig(), 8192),
            new HttpConnection(
                server,
                budget,
                new ConnectionTimer(channel),
                new ConnectionPacer(server.pacer(), new RequestBatch(channel.eventLoop()))));
    channels.add(channel);
    sendText(channel, text);
    return channel;
  }

  private static void sendText(EmbeddedChannel channel, String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
  }

  private static List<Integer> readStatuses(EmbeddedChannel channel) {
    channel.runPendingTasks();
    StringBuilder text = new StringBuilder();
    for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
      text.append(bytes.toString(UTF_8));
      bytes.release();
    }
    return Pattern.compile("HTTP/1.1 (\\d+)")
        .matcher(text)
        .results()
        .map(match -> Integer.valueOf(match.group(1)))
        .toList();
  }
}
