package wulan.coordinator.search.phase;

/**
 * One step of a search on its coordinator. An instance serves one {@link SearchAttempt}, from which
 * it reads its input and in which it stores its output. To add a phase, implement this interface
 * and list the class in {@link SearchAttempt#createPhases}. Search loop only.
 */
interface SearchPhase {
  /**
   * Starts the phase, which ends with one call of {@link SearchAttempt#completePhase}, inline or
   * later. An exception fails the search, also from a step in {@link SearchAttempt#runStep}.
   *
   * <p>A phase after the {@link QueryPhase} can request further queries. The search then returns to
   * the {@link QueryPhase}, and every later phase runs again.
   */
  void runPhase();
}
