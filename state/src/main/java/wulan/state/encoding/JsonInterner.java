package wulan.state.encoding;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.codec.digest.DigestUtils;
import wulan.runtime.ExactJson;

/**
 * Gives equal large JSON values of the metadata one tree in a process, for as long as anything
 * refers to it. Nobody may modify such a tree. Thread-safe.
 */
final class JsonInterner {
  /** A shorter value saves less than its entry costs. */
  static final int MIN_SHARED_BYTES = 256;

  private static final Map<String, TreeReference> TREES = new ConcurrentHashMap<>();
  private static final ReferenceQueue<JsonNode> COLLECTED = new ReferenceQueue<>();

  private static final class TreeReference extends WeakReference<JsonNode> {
    final String digest;

    TreeReference(String digest, JsonNode tree) {
      super(tree, COLLECTED);
      this.digest = digest;
    }
  }

  private JsonInterner() {}

  static String computeDigest(byte[] bytes) {
    return DigestUtils.sha256Hex(bytes);
  }

  static JsonNode parseJson(byte[] bytes) {
    if (bytes.length < MIN_SHARED_BYTES) {
      return ExactJson.parseTree(bytes);
    }
    for (Reference<?> collected; (collected = COLLECTED.poll()) != null; ) {
      TREES.remove(((TreeReference) collected).digest, collected);
    }
    String digest = computeDigest(bytes);
    TreeReference reference = TREES.get(digest);
    JsonNode tree = reference == null ? null : reference.get();
    if (tree == null) {
      tree = ExactJson.parseTree(bytes);
      TREES.put(digest, new TreeReference(digest, tree));
    }
    return tree;
  }
}
