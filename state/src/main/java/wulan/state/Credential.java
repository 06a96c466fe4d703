package wulan.state;

import java.util.List;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * A user or API key. The secret itself is never stored.
 *
 * @param secretHash the SHA-256 of a generated 192-bit secret, in hexadecimal
 */
public record Credential(String secretHash, List<Grant> grants) {
  /** What a credential may do; each role includes those before it. */
  public enum Role {
    @TypeId(3)
    @Since(4)
    MONITOR,
    @TypeId(0)
    READ,
    @TypeId(1)
    WRITE,
    @TypeId(2)
    ADMIN
  }

  /** A role on the indices and aliases whose names match {@code indexPattern}. */
  public record Grant(Role role, String indexPattern) {}
}
