package io.freshet.server.recovery;

import io.freshet.control.recovery.Prospect;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator must know of a recovery, in whole sentences.
 *
 * @param operatorsKey the name of the key that stays in force; null in a cluster without keys
 */
record Consequences(Prospect prospect, boolean hasSources, @Nullable String operatorsKey) {

  /** What may be lost, and what the yes vouches for. */
  List<String> risks() {
    List<String> risks = new ArrayList<>();
    risks.add("No acknowledged write is lost, since every shard has a majority of its copies.");
    risks.add(
        prospect.survivor() == null
            ? "No store of the control group is left. So the records of jobs, the sources' notes and the operators' earlier answers to them are lost."
            : "The control group's data is taken from node %s, which may lack its last changes, such as a revoked key or a source's gap."
                .formatted(prospect.survivor()));
    if (!prospect.absent().isEmpty()) {
      risks.add(
          "These nodes do not answer: %s. A change of the configuration, a new collection, a drain or a number of copies that only they know of is lost."
              .formatted(Prospect.named(prospect.absent())));
      risks.add(
          "Stop any of them that still runs out of this node's reach. Until it hears from the others, it could serve its own clients old answers.");
    }
    risks.add("A backup or a restore that is under way ends, and must be run again.");
    if (hasSources()) {
      risks.add(
          "Every source gets a gap. If its groups can hide items, searches stay closed until it is reloaded or you accept the gap.");
    }
    if (operatorsKey != null) {
      risks.add(
          "Every API key but %s is suspended until you resume it. One that was made just before the loss may be gone."
              .formatted(operatorsKey));
    }
    return risks;
  }

  /** What is left to do afterwards. */
  List<String> nextSteps(boolean isSettled, int members) {
    List<String> steps = new ArrayList<>();
    if (!isSettled) {
      steps.add(
          "The control group is still moving to its members. Wait until `freshet status` is healthy.");
    } else if (members < 3) {
      steps.add(
          "The control group has only %d of three members. Start more nodes with the control role."
              .formatted(members));
    }
    if (operatorsKey != null) {
      steps.add(
          "Look through `freshet keys list`. Run `freshet keys resume NAME` for each key that should work, and revoke the others.");
    }
    if (hasSources()) {
      steps.add("See the gaps in `freshet status`. Each says how to end it.");
    }
    steps.add("Check the configuration and any drains, and then take a backup.");
    return steps;
  }
}
