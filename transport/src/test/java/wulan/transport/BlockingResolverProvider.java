package wulan.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import wulan.runtime.Unit;

/** Replaces DNS in this module's tests: only {@link #SLOW_HOST} exists, and its lookup blocks. */
public final class BlockingResolverProvider extends InetAddressResolverProvider {
  static final String SLOW_HOST = "slow.test";
  static final CompletableFuture<Unit> LOOKUP_STARTED = new CompletableFuture<>();
  static final CompletableFuture<Unit> LOOKUP_RELEASED = new CompletableFuture<>();

  @Override
  public String name() {
    return "blocking";
  }

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        if (!host.equals(SLOW_HOST)) {
          throw new UnknownHostException(host);
        }
        LOOKUP_STARTED.complete(Unit.INSTANCE);
        LOOKUP_RELEASED.join();
        return Stream.of(InetAddress.getLoopbackAddress());
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        throw new UnknownHostException();
      }
    };
  }
}
