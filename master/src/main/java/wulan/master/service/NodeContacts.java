package wulan.master.service;

import java.util.HashMap;
import java.util.Map;
import wulan.runtime.NodeIdentity;

/**
 * When each process last sent this master a lease request or a heartbeat. Followers receive the
 * requests too, so a new leader knows which nodes were silent during its election. Time is counted
 * in ticks of the control loop, which excludes this master's pauses. Control loop only.
 */
final class NodeContacts {
  /** A process sends a request in each tick, which can arrive in the next one. */
  private static final int TIMELY_TICKS = 2;

  /**
   * The longest silence that a pause of 1.5 s causes. A longer one is a failure, and predicts no
   * further lateness.
   */
  private static final int MAX_PAUSE_TICKS = 15 + TIMELY_TICKS;

  /** Above the delays of busy hosts, and below the silence that causes an early mark. */
  private static final int ISOLATION_TICKS = 4;

  private static final int RETENTION_TICKS = 100;
  private static final double LATENESS_DECAY_PER_TICK = 0.99;

  private static final class Contact {
    long tick;
    double latenessTicks;
  }

  private final Map<NodeIdentity, Contact> contacts = new HashMap<>();
  private long tick;

  /** The latest tick in which this master heard at most half of the processes. */
  private long isolatedTick;

  void recordContact(NodeIdentity process) {
    Contact contact = contacts.get(process);
    if (contact == null) {
      contact = new Contact();
      contacts.put(process, contact);
    } else if (tick - contact.tick <= MAX_PAUSE_TICKS) {
      contact.latenessTicks =
          Math.max(contact.latenessTicks, (double) (tick - contact.tick - TIMELY_TICKS));
    }
    contact.tick = tick;
  }

  void handleTick() {
    tick++;
    contacts.values().removeIf(contact -> tick - contact.tick > RETENTION_TICKS);
    int heardCount = 0;
    for (Contact contact : contacts.values()) {
      if (tick - contact.tick <= TIMELY_TICKS) {
        contact.latenessTicks *= LATENESS_DECAY_PER_TICK;
      }
      heardCount += tick - contact.tick <= ISOLATION_TICKS ? 1 : 0;
    }
    if (2 * heardCount <= contacts.size()) {
      isolatedTick = tick;
    }
  }

  /**
   * Returns for how many ticks {@code process} has been silent while most others were not, or 0 if
   * it is unknown.
   */
  long getSilenceTicks(NodeIdentity process) {
    Contact contact = contacts.get(process);
    return contact == null ? 0 : tick - Math.max(contact.tick, isolatedTick);
  }

  boolean isTimely(NodeIdentity process) {
    Contact contact = contacts.get(process);
    return contact != null && tick - contact.tick <= TIMELY_TICKS;
  }

  /** Returns whether {@code process} is silent, for no longer than a pause can explain. */
  boolean isPaused(NodeIdentity process) {
    Contact contact = contacts.get(process);
    return contact != null && !isTimely(process) && tick - contact.tick <= MAX_PAUSE_TICKS;
  }

  /** Returns the longest recent silence of {@code process} beyond a timely one, which decays. */
  double getLatenessTicks(NodeIdentity process) {
    Contact contact = contacts.get(process);
    return contact == null ? 0 : contact.latenessTicks;
  }
}
