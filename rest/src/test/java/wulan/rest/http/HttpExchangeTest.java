package wulan.rest.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Json;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.task.Scheduler;

class HttpExchangeTest {
  @Test
  void respondsWithoutABodyWhileNoBufferCanBeAllocated() {
    MemoryBudgets memory = new MemoryBudgets();
    RestRouter router = new RestRouter();
    RestHandler.ThreadSafeAction action =
        callback -> callback.onSuccess(RestResponse.ofJson(200, Json.createObject()));
    router.registerRoute("GET", null, _ -> action, "/");
    HttpServer server =
        new HttpServer(
            router,
            createProxy(Scheduler.class, (_, _, _) -> 0L),
            memory,
            Runnable::run,
            _ -> Authorizer.UNRESTRICTED,
            _ -> {},
            new ActiveRequests("/ready"),
            new RequestPacer(),
            null,
            Runnable::run,
            1 << 20);
    ByteBufAllocator exhaustedAllocator =
        createProxy(
            ByteBufAllocator.class,
            (_, _, _) -> {
              throw new OutOfMemoryError("Cannot reserve direct buffer memory");
            });
    List<FullHttpResponse> responses = new ArrayList<>();

    new HttpExchange(
            server,
            new BodyBudget(memory, 1 << 20),
            new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
            null)
        .executeRequest(Runnable::run, exhaustedAllocator, responses::add);

    assertThat(responses).map(response -> response.status().code()).containsExactly(500);
    assertThat(responses.getFirst().content().readableBytes()).isZero();
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
