package wulan.simulator.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import wulan.master.protocol.MasterCalls;
import wulan.master.protocol.Publication;
import wulan.master.protocol.RenewalQuery;
import wulan.master.protocol.RequestCodec;
import wulan.replication.protocol.WriteRequest;
import wulan.runtime.network.Message;
import wulan.runtime.network.Rpc;

/** Names messages by what they carry, and lists the kinds that a run has sent so far. */
public final class MessageKinds {
  private final Set<String> knownKinds = new HashSet<>();
  private final List<String> kinds = new ArrayList<>();

  /** Returns the class name of {@code message}, or of the request or the result inside it. */
  public static String computeKind(Message message) {
    return switch (message) {
      case Rpc.Call call -> computeKind(call.request());
      case Rpc.Reply reply when reply.result() != null -> computeKind(reply.result());
      case MasterCalls.Submit submit ->
          RequestCodec.decodeRequest(submit.request()).getClass().getName();
      default -> message.getClass().getName();
    };
  }

  /** Returns whether {@code message} carries the items of a write to a primary. */
  public static boolean carriesWriteItems(Message message) {
    return message instanceof Rpc.Call call
        && call.request() instanceof WriteRequest write
        && write.shards().stream().anyMatch(shard -> !shard.items().isEmpty());
  }

  /** Returns whether {@code message} carries state versions, from a master or from a peer. */
  public static boolean carriesState(Message message) {
    return message instanceof Publication
        || (message instanceof Rpc.Reply reply
            && reply.result() instanceof Publication.RelayFetch.Response);
  }

  /** Returns whether {@code message} is an answer that delays the offline mark of a silent node. */
  public static boolean reportsRenewal(Message message) {
    return message instanceof Rpc.Reply reply && reply.result() instanceof RenewalQuery.Response;
  }

  void recordMessage(Message message) {
    String kind = computeKind(message);
    if (knownKinds.add(kind)) {
      kinds.add(kind);
    }
  }

  /** Returns the kinds in the order of their first use. A random choice favors rare messages. */
  List<String> listKinds() {
    return Collections.unmodifiableList(kinds);
  }
}
