package wulan.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;

/**
 * Looks up the host names of a node's peers, for all lanes. It keeps the last result for each, and
 * returns that while lookups fail or block. Such a result can be outdated, so a {@link Connection}
 * checks which node it has reached. If it fails, the IP address from which the peer has last
 * connected is tried next. Thread-safe.
 */
final class HostResolver {
  /** How long a connection waits for a lookup if an earlier one has succeeded. */
  private static final long LOOKUP_TIMEOUT_NANOS = Nanos.ofMillis(250);

  private static final int PREFETCH_THREAD_COUNT = 4;

  /** Netty's default resolver would block a loop for as long as the name server takes. */
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().name("resolver").daemon().factory();

  private final Sockets sockets;
  private final Map<NodeAddress, Entry> entries = new ConcurrentHashMap<>();
  private final Executor prefetchExecutor;

  private final class Entry {
    private final NodeAddress address;
    private @Nullable SocketAddress lastResult;

    /** Not preferred to {@link #lastResult}, because address translation can make it wrong. */
    private @Nullable SocketAddress alternative;

    private @Nullable CompletableFuture<SocketAddress> runningLookup;
    private long lookupStartNanos;
    private boolean declared;
    private boolean moved;

    /**
     * Each is compared only with its own kind, because they differ on a host with two addresses.
     */
    private @Nullable SocketAddress lastLookup;

    private @Nullable InetAddress lastSource;

    /** The process at this address for which a prefetch is queued or has succeeded. */
    private @Nullable NodeIdentity prefetchedPeer;

    Entry(NodeAddress address) {
      this.address = address;
    }

    /** Lookups of one address share a thread, so a blocked name server costs one for each peer. */
    synchronized CompletableFuture<SocketAddress> startLookup() {
      if (runningLookup == null) {
        CompletableFuture<SocketAddress> lookup = new CompletableFuture<>();
        THREADS.newThread(() -> finishLookup(lookup, sockets.resolveAddress(address))).start();
        runningLookup = lookup;
        lookupStartNanos = System.nanoTime();
      }
      return lastResult == null
          ? runningLookup
          : runningLookup
              .copy()
              .completeOnTimeout(
                  lastResult,
                  lookupStartNanos + LOOKUP_TIMEOUT_NANOS - System.nanoTime(),
                  TimeUnit.NANOSECONDS);
    }

    synchronized void addCandidate(InetAddress ipAddress) {
      SocketAddress candidate = new InetSocketAddress(ipAddress, address.port());
      if (lastResult == null) {
        lastResult = candidate;
      } else if (!candidate.equals(lastResult)) {
        alternative = candidate;
      }
    }

    synchronized void recordFailure(SocketAddress failed) {
      if (alternative != null && failed.equals(lastResult)) {
        lastResult = alternative;
        alternative = failed;
      }
    }

    synchronized @Nullable InetAddress findIpAddress() {
      return lastResult instanceof InetSocketAddress inet ? inet.getAddress() : null;
    }

    private void finishLookup(CompletableFuture<SocketAddress> lookup, SocketAddress result) {
      SocketAddress usableResult;
      synchronized (this) {
        runningLookup = null;
        detectMove(result);
        lastResult = isUnresolved(result) ? lastResult : result;
        usableResult = lastResult == null ? result : lastResult;
      }
      lookup.complete(usableResult);
    }

    synchronized void startPrefetch(NodeIdentity peer) {
      declared = true;
      if (!peer.equals(prefetchedPeer)) {
        prefetchedPeer = peer;
        prefetchExecutor.execute(() -> finishPrefetch(sockets.resolveAddress(address)));
      }
    }

    private synchronized void finishPrefetch(SocketAddress result) {
      if (isUnresolved(result)) {
        prefetchedPeer = null;
      } else {
        detectMove(result);
        lastResult = result;
      }
    }

    private void detectMove(SocketAddress result) {
      if (!isUnresolved(result)) {
        moved |= lastLookup != null && !result.equals(lastLookup);
        lastLookup = result;
      }
    }

    synchronized void recordSource(InetAddress source) {
      moved |= lastSource != null && !source.equals(lastSource);
      lastSource = source;
      addCandidate(source);
    }

    synchronized boolean hasMoved() {
      return moved;
    }

    synchronized boolean isDeclared() {
      return declared;
    }
  }

  HostResolver(Sockets sockets) {
    this.sockets = sockets;
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            PREFETCH_THREAD_COUNT,
            PREFETCH_THREAD_COUNT,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            THREADS);
    executor.allowCoreThreadTimeOut(true);
    prefetchExecutor = executor;
  }

  static boolean isUnresolved(SocketAddress address) {
    return address instanceof InetSocketAddress inet && inet.isUnresolved();
  }

  /** Returns false for an IP address and for a Unix domain socket. */
  boolean needsLookup(NodeAddress address) {
    return !sockets.usesDomainSockets()
        && NetUtil.createByteArrayFromIpAddressString(address.host()) == null;
  }

  /** The result is unresolved only if no IP address of {@code address} has ever been known. */
  CompletableFuture<SocketAddress> resolveAddress(NodeAddress address) {
    return needsLookup(address)
        ? entries.computeIfAbsent(address, Entry::new).startLookup()
        : CompletableFuture.completedFuture(sockets.resolveAddress(address));
  }

  /** Records that {@code peer} declares its address, and looks that up once for each process. */
  void registerPeer(NodeIdentity peer) {
    if (needsLookup(peer.address())) {
      entries.computeIfAbsent(peer.address(), Entry::new).startPrefetch(peer);
    }
  }

  /** Forgets {@code address}, which no node declares any longer. */
  void unregisterAddress(NodeAddress address) {
    entries.remove(address);
  }

  /** Adds {@code ipAddress} as a result for {@code address} while lookups fail or block. */
  void addCandidate(NodeAddress address, InetAddress ipAddress) {
    if (needsLookup(address)) {
      entries.computeIfAbsent(address, Entry::new).addCandidate(ipAddress);
    }
  }

  /** Records that the process at {@code address} has connected from {@code source}. */
  void recordSource(NodeAddress address, InetAddress source) {
    if (needsLookup(address)) {
      entries.computeIfAbsent(address, Entry::new).recordSource(source);
    }
  }

  /** Records that the result {@code failed} has not led to the node at {@code address}. */
  void recordFailure(NodeAddress address, SocketAddress failed) {
    Entry entry = entries.get(address);
    if (entry != null) {
      entry.recordFailure(failed);
    }
  }

  Map<NodeAddress, InetAddress> listIpAddresses() {
    Map<NodeAddress, InetAddress> ipAddresses = new HashMap<>();
    entries.forEach(
        (address, entry) -> {
          InetAddress ipAddress = entry.findIpAddress();
          if (ipAddress != null) {
            ipAddresses.put(address, ipAddress);
          }
        });
    return ipAddresses;
  }

  boolean hasMoved(NodeAddress address) {
    Entry entry = entries.get(address);
    return entry != null && entry.hasMoved();
  }

  /** Returns whether a node has declared {@code address} as its own, so that it is no alias. */
  boolean isDeclared(NodeAddress address) {
    Entry entry = entries.get(address);
    return entry != null && entry.isDeclared();
  }
}
