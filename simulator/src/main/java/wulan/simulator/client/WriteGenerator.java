package wulan.simulator.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import wulan.api.write.WriteItem;
import wulan.runtime.Json;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;

/**
 * Draws write items. Conditions come from the results that clients have seen, so that many hold.
 */
final class WriteGenerator {
  private record Observation(long seqNo, long primaryTerm, long version) {}

  private static final Observation UNOBSERVED = new Observation(0, 1, 1);

  private final RandomGenerator random;
  private final Map<String, Observation> observations = new HashMap<>();
  private int writeCount;

  WriteGenerator(RandomGenerator random) {
    this.random = random;
  }

  void observeDocument(IndexMetadata index, String id, long seqNo, long primaryTerm, long version) {
    observations.put(index.name() + "/" + id, new Observation(seqNo, primaryTerm, version));
  }

  /** Returns an unconditional write of a document with a fixed mapping. */
  WriteItem createIndexItem(IndexMetadata index, String id) {
    return new WriteItem(
        id,
        createToken(index, id),
        new WriteItem.Index(Json.toBytes(Json.createObject().put("write", writeCount))),
        WriteItem.Condition.NONE);
  }

  /** Returns {@code items} with new tokens, because each is a write of its own. */
  List<WriteItem> renewTokens(IndexMetadata index, List<WriteItem> items) {
    return items.stream()
        .map(
            item ->
                new WriteItem(
                    item.id(), createToken(index, item.id()), item.action(), item.condition()))
        .toList();
  }

  WriteItem drawItem(IndexMetadata index, String id) {
    String token = createToken(index, id);
    Observation seen = observations.getOrDefault(index.name() + "/" + id, UNOBSERVED);
    WriteItem.Condition none = WriteItem.Condition.NONE;
    WriteItem.Condition compareAndSet = new WriteItem.IfSeqNo(seen.seqNo, seen.primaryTerm);
    WriteItem.Condition external =
        new WriteItem.ExternalVersion(
            Math.max(1, seen.version + random.nextInt(-1, 4)), random.nextBoolean());
    byte[] source = drawSource();
    byte[] flag = Json.toBytes(Json.createObject().put("flag", random.nextInt(2)));
    return switch (random.nextInt(14)) {
      case 0, 1, 2 -> new WriteItem(id, token, new WriteItem.Index(source), none);
      case 3, 4 -> new WriteItem(id, token, new WriteItem.Index(source), compareAndSet);
      case 5 -> new WriteItem(id, token, new WriteItem.Index(source), external);
      case 6, 7 -> new WriteItem(id, token, new WriteItem.Create(source), none);
      case 8 ->
          new WriteItem(
              id,
              token,
              new WriteItem.Update(
                  source, random.nextBoolean() ? source : null, random.nextBoolean(), false),
              none);
      case 9, 10 ->
          new WriteItem(
              id,
              token,
              new WriteItem.Update(flag, null, true, false),
              random.nextBoolean() ? none : random.nextBoolean() ? compareAndSet : external);
      case 11, 12 -> new WriteItem(id, token, new WriteItem.Delete(), none);
      default ->
          new WriteItem(
              id, token, new WriteItem.Delete(), random.nextBoolean() ? compareAndSet : external);
    };
  }

  /** Some sources add a field whose type other writes contradict; some span two disk blocks. */
  private byte[] drawSource() {
    ObjectNode source = Json.createObject().put("write", writeCount);
    switch (random.nextInt(40)) {
      case 0 -> source.put("dynamic" + writeCount / 20, 1);
      case 1 -> source.put("dynamic" + writeCount / 20, "text");
      case 2 -> source.put("padding", "x".repeat(random.nextInt(6000)));
      default -> {}
    }
    return Json.toBytes(source);
  }

  /** Returns a new routing value that selects the same shard as {@code id}. */
  private String createToken(IndexMetadata index, String id) {
    writeCount++;
    int shardNumber = DocumentRouting.computeShardNumber(index, id);
    for (int suffix = 0; ; suffix++) {
      String token = "w" + writeCount + "." + suffix;
      if (DocumentRouting.computeShardNumber(index, token) == shardNumber) {
        return token;
      }
    }
  }
}
