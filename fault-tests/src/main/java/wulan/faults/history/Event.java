package wulan.faults.history;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request and its response. Each item of a bulk or multi-get request is one event. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Write.class),
  @JsonSubTypes.Type(Event.Get.class),
  @JsonSubTypes.Type(Event.Search.class),
  @JsonSubTypes.Type(Event.Refresh.class),
  @JsonSubTypes.Type(Event.CopyScan.class),
  @JsonSubTypes.Type(Event.StatePoll.class),
  @JsonSubTypes.Type(Event.MetadataChange.class),
  @JsonSubTypes.Type(Event.MetadataRead.class),
  @JsonSubTypes.Type(Event.Recovery.class)
})
public sealed interface Event {
  Call call();

  /** Returns whether the request received a complete and definite answer. */
  boolean succeeded();

  /** The operation of a {@link Write}. */
  enum WriteKind {
    INDEX,
    CREATE,
    UPDATE,
    /** A partial update with values that every version of the document has. */
    NO_OP_UPDATE,
    DELETE,
    COMPARE_AND_SET,
    /** An index operation at external version 1. */
    PUBLISH,
    /** A delete at external version 2. */
    SELL,
    /** An index operation at external version 1, sent after the sale was acknowledged. */
    REPUBLISH;

    public boolean isDelete() {
      return this == DELETE || this == SELL;
    }
  }

  /** What the response says of a {@link Write}. */
  enum Outcome {
    /** Applied to an absent document: {@code created} or {@code not_found}. */
    APPLIED_TO_ABSENT,
    /** Applied to an existing document: {@code updated} or {@code deleted}. */
    APPLIED_TO_EXISTING,
    /** An update changed nothing: {@code noop}. */
    UNCHANGED,
    CONFLICT,
    /** An update found no document. */
    MISSING,
    /** Reported as definitely not applied. */
    FAILED,
    UNKNOWN
  }

  /**
   * A write of one document.
   *
   * @param expectedVersion the version whose sequence number a compare-and-set names, or that a
   *     no-op reported; otherwise 0
   * @param expectedGeneration the {@link Revision#generation} of the revision that a
   *     compare-and-set names; otherwise 0
   * @param refreshed whether the request had {@code refresh} and no copy was reported as failed
   * @param revision non-null if the write was acknowledged and applied
   */
  record Write(
      Call call,
      Key key,
      long writeId,
      WriteKind kind,
      long expectedVersion,
      long expectedGeneration,
      Outcome outcome,
      boolean refreshed,
      @Nullable Revision revision)
      implements Event {
    @Override
    public boolean succeeded() {
      return outcome != Outcome.FAILED && outcome != Outcome.UNKNOWN;
    }
  }

  /** A realtime get; {@code document} is null if it failed or found nothing. */
  record Get(Call call, Key key, boolean succeeded, @Nullable Document document) implements Event {}

  /** The {@code _shards} object, and the shard count that the index was created with. */
  record ShardCounts(
      int expectedTotal, int total, int successful, int failed, Set<Integer> failedShards) {}

  /** The documents that a terms facet on the key counted, and the sum of their write IDs. */
  record Facets(long documentCount, long writeIdSum) {}

  /** What a {@link Search} has requested. */
  enum SearchKind {
    SCORED,
    SORTED,
    SCROLL,
    POINT_IN_TIME;

    public boolean isSortedByWriteId() {
      return this == SORTED || this == POINT_IN_TIME;
    }

    public boolean isPaged() {
      return this == SCROLL || this == POINT_IN_TIME;
    }
  }

  /** The {@code _shards} and {@code timed_out} of one page. */
  record PageStatus(ShardCounts shards, boolean timedOut) {}

  /**
   * A search, or all pages of a scroll or a point in time, for all documents of {@code group}.
   *
   * @param sortValues each hit's {@code sort} value if the request had a sort, or else its score;
   *     {@link #MISSING_SORT_VALUE} if the hit has none
   * @param facets null unless the request had aggregations
   * @param kind null in a history that an earlier release has stored
   * @param pages one for each page of a scroll or a point in time; otherwise empty
   * @param requiresAllShards whether the request has not allowed partial results
   */
  record Search(
      Call call,
      int group,
      ShardCounts shards,
      boolean timedOut,
      long totalHits,
      List<Document> hits,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Double> sortValues,
      @Nullable Facets facets,
      @Nullable SearchKind kind,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<PageStatus> pages,
      boolean requiresAllShards)
      implements Event {
    public static final double MISSING_SORT_VALUE = -1;

    @Override
    public boolean succeeded() {
      return call.status() == 200 && shards.failed() == 0 && !timedOut;
    }
  }

  /** An explicit refresh; it succeeded if no shard was reported as failed. */
  record Refresh(Call call, boolean succeeded) implements Event {}

  /**
   * All documents of one shard copy, read after the load and a refresh.
   *
   * @param round numbers the passes over all copies
   * @param superseded whether the pass was repeated, because a late write may have overlapped it
   */
  record CopyScan(
      Call call,
      int round,
      boolean superseded,
      int shardNumber,
      String nodeName,
      List<Document> documents)
      implements Event {
    public CopyScan markSuperseded() {
      return new CopyScan(call, round, true, shardNumber, nodeName, documents);
    }

    @Override
    public boolean succeeded() {
      return true;
    }
  }

  /** A read of the state that a node has applied. Polls of one node never overlap. */
  record StatePoll(Call call, String clusterUuid, long version, String hash, String masterId)
      implements Event {
    @Override
    public boolean succeeded() {
      return call.status() == 200;
    }
  }

  /**
   * The creation or deletion of an index, or the addition of a field or an alias.
   *
   * @param name {@code INDEX}, {@code INDEX/FIELD} or {@code INDEX/ALIAS}
   */
  record MetadataChange(Call call, String name, boolean deletion, boolean succeeded)
      implements Event {}

  /** The indices and fields that a node reported, named as in {@link MetadataChange}. */
  record MetadataRead(Call call, Set<String> names) implements Event {
    @Override
    public boolean succeeded() {
      return call.status() == 200;
    }
  }

  /** The wait for green and the final reads; {@code problem} is empty if they finished in time. */
  record Recovery(Call call, String problem) implements Event {
    @Override
    public boolean succeeded() {
      return problem.isEmpty();
    }
  }
}
