package wulan.state;

import java.util.List;

/**
 * The committed step from {@code version - 1}, whose hash is {@code previousHash}, to {@code
 * version}.
 */
public record StateDelta(long term, long version, long previousHash, List<StateChange> changes) {}
