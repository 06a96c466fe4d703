package wulan.bench.workload;

import java.util.List;
import java.util.SplittableRandom;
import wulan.bench.http.HttpCall;

/**
 * The write that turns the previous revision of a listing into {@code listing}.
 *
 * @param isFeedEvent whether it sends the whole document, with the revision plus 1 as its external
 *     version
 */
public record Write(int index, OperationKind kind, Listing listing, boolean isFeedEvent) {
  public Write(int index, OperationKind kind, Listing listing) {
    this(index, kind, listing, false);
  }

  public Write toFeedEvent() {
    return new Write(index, kind, listing, true);
  }

  public HttpCall createCall(Dataset dataset) {
    String endpoint = isPartialUpdate() ? "/_update/" : "/_doc/";
    String path = "/" + dataset.getIndexName(index) + endpoint + listing.id();
    if (isFeedEvent) {
      path += "?version_type=external&version=" + (listing.revision() + 1);
    }
    if (kind == OperationKind.DELETE) {
      return HttpCall.createCall("DELETE", path);
    }
    return HttpCall.createCall(
        isPartialUpdate() ? "POST" : "PUT", path, appendBody(dataset, new StringBuilder(640)));
  }

  public static HttpCall createBulkCall(Dataset dataset, List<Write> writes) {
    StringBuilder body = new StringBuilder(writes.size() * 640);
    for (Write write : writes) {
      boolean isDelete = write.kind == OperationKind.DELETE;
      String action = write.isPartialUpdate() ? "update" : isDelete ? "delete" : "index";
      body.append("{\"").append(action).append("\":{\"_index\":\"");
      body.append(dataset.getIndexName(write.index));
      body.append("\",\"_id\":\"").append(write.listing.id()).append('"');
      if (write.isFeedEvent) {
        body.append(",\"version_type\":\"external\",\"version\":");
        body.append(write.listing.revision() + 1);
      }
      body.append("}}\n");
      if (!isDelete) {
        write.appendBody(dataset, body).append('\n');
      }
    }
    return HttpCall.createCall("POST", "/_bulk", body);
  }

  private boolean isPartialUpdate() {
    return !isFeedEvent && kind != OperationKind.CREATE && kind != OperationKind.DELETE;
  }

  private StringBuilder appendBody(Dataset dataset, StringBuilder json) {
    if (!isPartialUpdate()) {
      listing.appendJson(json);
      if (dataset.listingBytes() > 0) {
        json.setCharAt(json.length() - 1, ',');
        long seed = ListingGenerator.mixHash(dataset.seed(), ((long) index << 32) + listing.id());
        ListingDetails.appendMember(
            json,
            listing.id(),
            dataset.listingBytes(),
            new SplittableRandom(ListingGenerator.mixHash(seed, listing.revision())));
        json.append('}');
      }
      return json;
    }
    json.append("{\"doc\":{\"revision\":").append(listing.revision());
    switch (kind) {
      case PRICE -> json.append(",\"price\":").append(listing.price());
      case BUMP -> json.append(",\"bumped_at\":").append(listing.bumpedAtMillis());
      case SOLD -> json.append(",\"status\":\"").append(listing.status()).append('"');
      case TEXT_EDIT -> {
        json.append(",\"title\":\"").append(listing.title());
        json.append("\",\"description\":\"").append(listing.description()).append('"');
      }
      default -> throw new IllegalStateException("kind must be a partial update, but was " + kind);
    }
    return json.append("}}");
  }
}
