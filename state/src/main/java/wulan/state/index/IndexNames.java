package wulan.state.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;

/** The rules for index and alias names. */
public final class IndexNames {
  private static final String FORBIDDEN_CHARACTERS = " \"*\\<|,>/?#:";
  private static final int MAX_NAME_BYTES = 255;

  private IndexNames() {}

  /** Throws a 400 {@code invalid_index_name_exception} unless an index can have {@code name}. */
  public static void validateIndexName(String name) {
    String violation =
        name.equals(name.toLowerCase(Locale.ROOT)) ? findViolation(name) : "must be lowercase";
    if (violation != null) {
      throw createInvalidIndexName(name, violation);
    }
  }

  /** Throws a 400 {@code invalid_alias_name_exception} unless an alias can have {@code name}. */
  public static void validateAliasName(String name) {
    String violation = findViolation(name);
    if (violation != null) {
      throw createInvalidAliasName(name, violation);
    }
  }

  public static WulanException createInvalidIndexName(String name, String reason) {
    return new Failure(
            400, "invalid_index_name_exception", "Invalid index name [" + name + "], " + reason)
        .withDetail("index", name)
        .withDetail("index_uuid", "_na_")
        .toException();
  }

  public static WulanException createInvalidAliasName(String name, String reason) {
    return new WulanException(
        400, "invalid_alias_name_exception", "Invalid alias name [" + name + "], " + reason);
  }

  /** Returns the rule that {@code name} breaks, or null. Upper case is not among the rules. */
  public static @Nullable String findViolation(String name) {
    if (name.isEmpty()) {
      return "must not be empty";
    } else if (name.chars().anyMatch(c -> FORBIDDEN_CHARACTERS.indexOf(c) >= 0)) {
      return "must not contain the following characters [" + FORBIDDEN_CHARACTERS + "]";
    } else if (name.chars().anyMatch(Character::isISOControl)) {
      return "must not contain control characters";
    } else if (!UTF_8.newEncoder().canEncode(name)) {
      return "must not contain unpaired surrogates";
    } else if ("_-+".indexOf(name.charAt(0)) >= 0) {
      return "must not start with '_', '-', or '+'";
    } else if (name.equals(".") || name.equals("..")) {
      return "must not be '.' or '..'";
    }
    int byteCount = name.getBytes(UTF_8).length;
    return byteCount > MAX_NAME_BYTES
        ? "index name is too long, (" + byteCount + " > " + MAX_NAME_BYTES + ")"
        : null;
  }

  /** Throws a 400 if {@code state} has an index or an alias with {@code name}. */
  public static void checkNotExisting(ClusterState state, String name) {
    if (state.aliasIndices().containsKey(name)) {
      throw createInvalidIndexName(name, "already exists as alias");
    }
    IndexState existing = state.getIndex(name);
    if (existing != null) {
      IndexUuid uuid = existing.metadata().uuid();
      throw new Failure(
              400,
              "resource_already_exists_exception",
              "index [" + name + "/" + uuid + "] already exists")
          .withDetail("index", name)
          .withDetail("index_uuid", uuid.toString())
          .toException();
    }
  }
}
