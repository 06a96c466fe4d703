package wulan.master;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.state.StateBuilder;
import wulan.state.StateChange;

/**
 * Gives a {@link MasterComponent} each change of its term once, including those that later
 * components added to a builder after its own {@code reconcile} call. State loop only.
 */
public final class ChangeCursor {
  private List<StateChange> changes = List.of();
  private @Nullable StateBuilder currentBuilder;
  private int position;
  private List<StateChange> postponedChanges = new ArrayList<>();

  /** Returns the changes since the previous call, in order. */
  public List<StateChange> readChanges(StateBuilder builder) {
    List<StateChange> unread = postponedChanges;
    postponedChanges = new ArrayList<>();
    unread.addAll(changes.subList(position, changes.size()));
    if (builder != currentBuilder) {
      currentBuilder = builder;
      changes = builder.getChanges();
      unread.addAll(changes);
    }
    position = changes.size();
    return unread;
  }

  /** Keeps the changes of {@code builder} for a {@link #readChanges} call with a later builder. */
  public void postponeChanges(StateBuilder builder) {
    postponedChanges = readChanges(builder);
  }
}
