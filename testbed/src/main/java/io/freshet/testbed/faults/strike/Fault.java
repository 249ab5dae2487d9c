package io.freshet.testbed.faults.strike;

import java.util.EnumSet;
import java.util.Locale;

/** The faults that a local trial can run. */
public enum Fault {
  NONE,
  SPLIT,
  SEARCH_FLOOD,
  KEY_FLOOD,
  CONNECTION_FLOOD,
  LARGE_REPLIES,
  STARVED_NODE,
  SLOW_DISK,
  KILL_SHARD_LEADER,
  FREEZE_SHARD_LEADER,
  FREEZE_EACH_STAGING,
  KILL_CONTROL_LEADER,
  FREEZE_CONTROL_LEADER,
  KILL_ASSEMBLER,
  FREEZE_ASSEMBLER,
  KILL_CONNECTOR,
  FREEZE_CONNECTOR,
  FREEZE_WITH_REQUESTS,
  KILL_SEARCH,
  FREEZE_SEARCH,
  KILL_BUILDER,
  KILL_MAJORITY,
  KILL_ALL,
  REBOOT_ALL,
  CONTROL_MAJORITY_AWAY,
  LOST_CONTROL_MAJORITY,
  ROLLING_RESTART,
  UPGRADE,
  ROLLING_UPGRADE,
  KILL_POSTGRES,
  KILL_KAFKA,
  LOSE_SLOT,
  RENAME_COLUMN,
  OVERLOAD,
  CLOCK_JUMPS,
  SLOW_CLOCK_AND_KILL,
  CRASH_IN_REBUILD,
  CRASH_IN_MOVE,
  RESTART_DRAINED,
  CRASH_IN_SPLIT,
  FREEZE_IN_SPLIT,
  KILL_ALL_IN_SPLIT,
  WIPED_DISK,
  OLD_FILES,
  OLD_SNAPSHOT,
  OLD_UNSEEN,
  OLD_UNSEEN_REBOOTED,
  DAMAGED_STORE,
  FAILING_STORE,
  DAMAGED_LOG,
  DAMAGED_INDEX,
  LOST_INDEX,
  CRASH_IN_TRANSFER,
  FULL_DISK,
  FAILING_DISK,
  REBOOT_BESIDE_FULL_DISK,
  REBOOT_BESIDE_HUNG_DISK,
  REBOOT_BESIDE_LOST_NODE,
  ISOLATE_SHARD_LEADER,
  ISOLATE_CONTROL_LEADER,
  MUTE_LEADER,
  DEAFEN_LEADER,
  CUT_ONE_LINK,
  CUT_LINKS_IN_TURN,
  CUT_ALL_LINKS,
  PARTITION_IN_MOVE,
  MUTE_IN_MOVE,
  DEAFEN_IN_MOVE,
  PARTITION_IN_ELECTION,
  ISOLATE_IN_SPLIT,
  RANDOM,
  RANDOM_IN_SPLITS;

  /** Whether changes must stay searchable within 5 s. */
  public boolean isTimed() {
    return compareTo(FREEZE_SEARCH) <= 0
        || EnumSet.of(CUT_ONE_LINK, CUT_LINKS_IN_TURN, FAILING_DISK).contains(this);
  }

  public boolean changesRelease() {
    return this == UPGRADE || this == ROLLING_UPGRADE;
  }

  public boolean needsConnectors() {
    return EnumSet.of(
            KILL_CONNECTOR, FREEZE_CONNECTOR, KILL_POSTGRES, KILL_KAFKA, LOSE_SLOT, RENAME_COLUMN)
        .contains(this);
  }

  public boolean needsMainLoad() {
    return EnumSet.of(
            SEARCH_FLOOD,
            KEY_FLOOD,
            CONNECTION_FLOOD,
            LARGE_REPLIES,
            OVERLOAD,
            CRASH_IN_REBUILD,
            LOST_INDEX)
        .contains(this);
  }

  /** Such a fault needs a fourth staging node. */
  public boolean movesReplicas() {
    return EnumSet.of(
            CRASH_IN_MOVE, RESTART_DRAINED, PARTITION_IN_MOVE, MUTE_IN_MOVE, DEAFEN_IN_MOVE)
        .contains(this);
  }

  /** Such a fault needs control nodes that hold no shard. */
  public boolean takesControlAway() {
    return this == CONTROL_MAJORITY_AWAY || this == LOST_CONTROL_MAJORITY;
  }

  public boolean needsKeys() {
    return this == KEY_FLOOD || this == CONNECTION_FLOOD;
  }

  public boolean freezesADisk() {
    return this == SLOW_DISK || this == REBOOT_BESIDE_HUNG_DISK;
  }

  public boolean fillsADisk() {
    return this == FULL_DISK || this == REBOOT_BESIDE_FULL_DISK;
  }

  public boolean setsClocks() {
    return this == CLOCK_JUMPS || this == SLOW_CLOCK_AND_KILL;
  }

  public boolean needsRelay() {
    return compareTo(ISOLATE_SHARD_LEADER) >= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
