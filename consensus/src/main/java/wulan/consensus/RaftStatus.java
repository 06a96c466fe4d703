package wulan.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;

/**
 * A summary of a {@link RaftNode}.
 *
 * @param description the role, or what the node waits for before it can vote
 */
public record RaftStatus(
    long term, @Nullable NodeId leaderId, String description, List<NodeId> voters) {}
