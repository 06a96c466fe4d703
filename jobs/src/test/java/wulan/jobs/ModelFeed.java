package wulan.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import wulan.api.document.SourceFilter;
import wulan.api.write.CopyRules;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.Operation;
import wulan.jobs.ModelIndex.Write;

/**
 * A sequence of writes of one ID, and the state of their index before the first and after each.
 *
 * @param lastVersion the highest external version in {@code writes}
 */
record ModelFeed(List<ModelIndex> states, List<Write> writes, long lastVersion) {
  /** The kinds of step that a feed can have besides events that create, edit, delete and move. */
  enum Option {
    /** Edits and deletes without a version. */
    EDITS,
    /** Moves that write the new routing before they delete the old one, or without a delete. */
    INDEX_FIRST,
    /** Events that repeat the last version with {@code external_gte}. */
    EQUAL_VERSIONS,
    /** A live reindex replaces the index by one with another number of shards. */
    REPLACEMENTS
  }

  static final JobAction MIRROR = new JobAction.Mirror("", SourceFilter.ALL, "");
  static final CopyRules MIRROR_RULES =
      new CopyRules(CopyRules.Comparison.MIRROR, CopyRules.Deletes.APPLY, false, true, false);

  /** Of two shards, the first and the last routing select one, and the second the other. */
  static final List<String> ROUTINGS =
      List.of(findRouting(0, 0), findRouting(1, 0), findRouting(0, 1));

  /** Passes on every feed of 1 to {@code maxStepCount} steps that starts at {@code index}. */
  static void generateFeeds(
      ModelIndex index, int maxStepCount, Set<Option> options, Consumer<ModelFeed> consumer) {
    new ModelFeed(List.of(index), List.of(), 0).extendFeed(maxStepCount, options, consumer);
  }

  ModelIndex getFinalState() {
    return states.getLast();
  }

  private void extendFeed(int stepCount, Set<Option> options, Consumer<ModelFeed> consumer) {
    for (ModelFeed next : stepCount == 0 ? List.<ModelFeed>of() : listSuccessors(options)) {
      consumer.accept(next);
      next.extendFeed(stepCount - 1, options, consumer);
    }
  }

  private List<ModelFeed> listSuccessors(Set<Option> options) {
    ModelIndex index = getFinalState();
    List<ModelFeed> successors = new ArrayList<>();
    List<Operation> live = index.listLiveDocuments();
    boolean canRepeat =
        options.contains(Option.EQUAL_VERSIONS)
            && !writes.isEmpty()
            && writes.getLast().condition() instanceof WriteItem.ExternalVersion;
    if (live.isEmpty()) {
      ROUTINGS.forEach(routing -> successors.add(addEvent(routing, true)));
      if (canRepeat) {
        ROUTINGS.forEach(routing -> successors.add(repeatEvent(routing, true)));
      }
    } else {
      String routing = live.getFirst().routing();
      for (boolean isLive : List.of(true, false)) {
        successors.add(addEvent(routing, isLive));
        if (options.contains(Option.EDITS)) {
          successors.add(addWrite(routing, isLive, WriteItem.Condition.NONE, lastVersion));
        }
      }
      if (canRepeat && live.getFirst().externalVersion() == lastVersion) {
        successors.add(repeatEvent(routing, false));
      }
      ROUTINGS.stream()
          .filter(other -> !other.equals(routing))
          .forEach(other -> addMoves(successors, routing, other, options));
    }
    if (options.contains(Option.REPLACEMENTS) && !writes.isEmpty()) {
      ModelIndex replacement =
          ModelIndex.createIndex(3 - index.metadata().shardCount())
              .mergeIndex(
                  new ModelIndex.Reindex(-states.size(), MIRROR, MIRROR_RULES, Long.MAX_VALUE),
                  index);
      successors.add(new ModelFeed(append(states, replacement), writes, lastVersion));
    }
    return successors;
  }

  private void addMoves(
      List<ModelFeed> successors, String routing, String newRouting, Set<Option> options) {
    ModelFeed deleted = addEvent(routing, false);
    successors.add(deleted.addEvent(newRouting, true));
    if (options.contains(Option.EQUAL_VERSIONS)) {
      successors.add(deleted.repeatEvent(newRouting, true));
    }
    if (options.contains(Option.INDEX_FIRST)) {
      ModelFeed indexed = addEvent(newRouting, true);
      boolean sharesShard =
          getFinalState().computeShard(routing) == getFinalState().computeShard(newRouting);
      successors.add(sharesShard ? indexed : indexed.addEvent(routing, false));
      if (!sharesShard && options.contains(Option.EQUAL_VERSIONS)) {
        successors.add(indexed.repeatEvent(routing, false));
      }
    }
  }

  private ModelFeed addEvent(String routing, boolean isLive) {
    return addWrite(
        routing, isLive, new WriteItem.ExternalVersion(lastVersion + 1, false), lastVersion + 1);
  }

  private ModelFeed repeatEvent(String routing, boolean isLive) {
    return addWrite(routing, isLive, new WriteItem.ExternalVersion(lastVersion, true), lastVersion);
  }

  private ModelFeed addWrite(
      String routing, boolean isLive, WriteItem.Condition condition, long version) {
    Write write = new Write(routing, isLive ? routing + "#" + writes.size() : null, condition);
    if (!getFinalState().acceptsWrite(write)) {
      throw new AssertionError("the source refuses " + write + " after " + writes);
    }
    return new ModelFeed(
        append(states, getFinalState().applyWrite(write)), append(writes, write), version);
  }

  private static <T> List<T> append(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }

  private static String findRouting(int shardNumber, int skipCount) {
    ModelIndex index = ModelIndex.createIndex(2);
    return IntStream.range(0, 100)
        .mapToObj(number -> "r" + number)
        .filter(routing -> index.computeShard(routing) == shardNumber)
        .skip(skipCount)
        .findFirst()
        .orElseThrow();
  }
}
