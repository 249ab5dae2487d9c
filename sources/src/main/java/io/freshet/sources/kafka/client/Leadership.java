package io.freshet.sources.kafka.client;

import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Who leads one partition, by what each broker says. A broker that is cut off from its controller
 * goes on calling itself the leader, so its word proves nothing. But its successor comes from the
 * replicas that it holds to be in sync, and knows of its own election before it takes a write.
 *
 * @param views by broker
 */
record Leadership(Map<Integer, View> views) {
  /**
   * @param leader -1 if there is none
   * @param epoch -1 if the broker does not say
   */
  record View(int leader, int epoch, Set<Integer> inSync) {}

  /**
   * The broker that names itself, if all that could succeed it agree and none knows a later one.
   *
   * @param heard the brokers whose views are new. An older view can only speak against a leader.
   */
  Optional<Integer> proven(Set<Integer> heard) {
    return views.entrySet().stream()
        .filter(own -> own.getValue().leader() == own.getKey() && heard.contains(own.getKey()))
        .map(Map.Entry::getValue)
        .filter(own -> heard.containsAll(own.inSync()) && isFollowed(own) && !isSuperseded(own))
        .map(View::leader)
        .findAny();
  }

  private boolean isFollowed(View own) {
    return own.inSync().stream()
        .map(views::get)
        .allMatch(view -> view != null && view.leader() == own.leader());
  }

  private boolean isSuperseded(View own) {
    return views.values().stream()
        .anyMatch(view -> view.leader() != own.leader() && view.epoch() > own.epoch());
  }
}
