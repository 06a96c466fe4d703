package wulan.coordinator.search;

/**
 * How a client has labelled a search. Each text is empty if the search has none.
 *
 * @param credential the name of the client's credential
 * @param opaqueId the header {@code X-Opaque-Id}
 * @param statsGroups the groups of the option {@code stats}, separated by commas
 * @param profiled whether the response is to have a profile
 */
public record SearchCaller(
    String credential, String opaqueId, String statsGroups, boolean profiled) {}
