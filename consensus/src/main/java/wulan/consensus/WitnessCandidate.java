package wulan.consensus;

/** A node that can hold the voters' marks. {@code zone} is empty if the node has none. */
public record WitnessCandidate(Member member, String zone) {
  String getHost() {
    return member.address().host();
  }
}
