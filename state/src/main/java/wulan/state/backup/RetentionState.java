package wulan.state.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.pcollections.PSortedSet;
import org.pcollections.PVector;
import org.pcollections.TreePSet;
import org.pcollections.TreePVector;
import wulan.state.StateBuilder;
import wulan.state.backup.BackupChange.PutRetentionToken;

/**
 * What a cluster needs to prove that no copy of it expires snapshots in the same repository. Each
 * retention replaces a token in the repository by a successor that the master has committed before.
 * Two clusters with a common past draw different successors, so one of them finds an unknown token.
 *
 * @param ownerId the ID that release 0.3.0 drew after the move of a master, or 0
 * @param tokens the latest replacement in each repository, oldest first. The repository has its
 *     previous token until the write has succeeded
 * @param contestedRepositories those in which the master has last found that nothing may expire
 */
public record RetentionState(
    long ownerId, PVector<PutRetentionToken> tokens, PSortedSet<String> contestedRepositories) {
  static final RetentionState EMPTY = new RetentionState(0, TreePVector.empty(), TreePSet.empty());

  /** Far more than the repositories with a policy. One whose token is evicted becomes contested. */
  private static final int MAX_TOKEN_COUNT = 1024;

  /** Returns whether this cluster has drawn {@code token}. */
  public boolean isOwnToken(long token) {
    return tokens.stream().anyMatch(put -> put.previousToken() == token || put.token() == token);
  }

  public OptionalLong findSuccessor(long previousToken) {
    return tokens.stream()
        .filter(put -> put.previousToken() == previousToken)
        .mapToLong(PutRetentionToken::token)
        .findFirst();
  }

  RetentionState withOwnerId(long newOwnerId) {
    return new RetentionState(newOwnerId, tokens, contestedRepositories);
  }

  /** Adds {@code put}, and drops the completed replacement that precedes it. */
  RetentionState addToken(PutRetentionToken put) {
    PVector<PutRetentionToken> others =
        tokens.minusAll(tokens.stream().filter(old -> old.token() == put.previousToken()).toList());
    return new RetentionState(
        ownerId, StateBuilder.appendBounded(others, put, MAX_TOKEN_COUNT), contestedRepositories);
  }

  RetentionState withContested(String repository, boolean contested) {
    return new RetentionState(
        ownerId,
        tokens,
        contested
            ? contestedRepositories.plus(repository)
            : contestedRepositories.minus(repository));
  }

  /** Returns the changes that lead from {@link #EMPTY} to this state. */
  List<BackupChange> listChanges() {
    List<BackupChange> changes = new ArrayList<>(tokens);
    if (ownerId != 0) {
      changes.add(new BackupChange.PutOwner(new SnapshotOwner(ownerId, new TreeMap<>())));
    }
    contestedRepositories.forEach(name -> changes.add(new BackupChange.SetContested(name, true)));
    return changes;
  }
}
