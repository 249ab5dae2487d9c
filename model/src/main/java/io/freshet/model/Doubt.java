package io.freshet.model;

import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.util.EnumSet;
import java.util.Set;

/** The kinds of {@link Gap}. Only this class says which close searches, and what ends each. */
public enum Doubt {
  /** Changes were lost unread. A cause that begins with no other kind's word is of this kind. */
  LOSS("", true),
  /**
   * Only values are missing. The events that would fill a new field are gone, or a table lacks a
   * column that hides nothing.
   */
  UNFILLED("unfilled", false),
  /** A reload lacks other writers' values, and an operator has been asked about them. */
  UNDECIDED("undecided", false),
  /**
   * A dead letter asks about a truncation, a compaction or a sweep, or its yes is being acted on.
   */
  QUESTION("question", false),
  /** A lookup has made up for a loss, except in the ids that only the lost events named. */
  UNKNOWN_IDS("unknown-ids", false),
  /** A lookup has made up for a loss, and is asked about each item that has come since. */
  LATER_ITEMS("later-items", false),
  /** Some stored ids end in spaces. */
  PADDED_IDS("ids:padded", false),
  /** An id is taken down in one of its spellings, and served in the other. */
  PADDED_TAKEDOWN("ids:padded-takedown", true),
  /** A takedown names an id without an item, and staging is searched for its other spellings. */
  OTHER_SPELLINGS("ids:other-spellings", false),
  /** A table has several rows for an id, though its group takes one. */
  SECOND_ROWS("second-rows", false),
  /** An item may have the values of a deleted one with its id. */
  REUSED_IDS("reused-ids", false),
  /** The same after lives were named, since the values that were stored before have none. */
  LIFELESS_VALUES("lifeless-values", false),
  /** Nothing shows yet that a source has delivered every row of a group that can hide. */
  FIRST_READ("unproven-read", false),
  /** The same for a child table. */
  FIRST_READ_OF_BLOCKS("first-read", true),
  /** A source must prove anew that it is current, as when it reads other tables or fields. */
  CATCHING_UP("catching-up", false),
  /**
   * Debezium reads another server, and nothing shows yet that it has all of the last one's changes.
   */
  FAILOVER("failover", false),
  /** Debezium's connector has settings under which it loses changes. */
  LOSSY_SETTINGS("lossy-settings", false),
  /** It had such settings, and what they lost has not been read since. */
  LOST_BY_SETTINGS("lost-by-settings", false),
  /** Rows or changes may never have reached a topic, and no comparison has shown otherwise yet. */
  UNCOMPARED("uncompared", false),
  /** A source's takedowns and deletes were not compared with its database in time. */
  OVERDUE("comparison-overdue", false),
  /** A takedown or a delete stands, though a comparison has found that its table lacks it. */
  CONTRADICTED("contradicted", false),
  /** The control group was founded anew, and may have forgotten a doubt of any other kind. */
  RECOVERED("recovered", false),
  /** Debezium has started over, and so may have skipped changes. */
  STARTED_OVER("unended-snapshot", false);

  /** The groups in which a doubt closes searches. */
  private enum Closes {
    NONE,
    THOSE_THAT_CAN_HIDE,
    THOSE_THAT_DECIDE,
    ALL
  }

  private record Rule(Closes closes, Set<Proof> endings) {
    Rule(Closes closes, Proof... endings) {
      this(closes, EnumSet.of(Proof.GIVEN_UP, endings));
    }
  }

  private final String word;
  private final boolean closedBefore06;

  /**
   * @param word begins the stored cause, so it never changes
   * @param closedBefore06 false for each new kind, whose default begins when the upgrade is
   *     finished
   */
  Doubt(String word, boolean closedBefore06) {
    this.word = word;
    this.closedBefore06 = closedBefore06;
  }

  private Rule rule() {
    return switch (this) {
      case LOSS -> new Rule(Closes.THOSE_THAT_DECIDE, Proof.RELOAD);
      case FAILOVER -> new Rule(Closes.NONE, Proof.WHOLE_READ, Proof.RELOAD, Proof.OPERATORS_WORD);
      // A reload under the same settings would lose the same.
      case LOSSY_SETTINGS ->
          new Rule(Closes.THOSE_THAT_DECIDE, Proof.CLEAN_SCAN, Proof.OPERATORS_WORD);
      case LOST_BY_SETTINGS, RECOVERED ->
          new Rule(Closes.THOSE_THAT_DECIDE, Proof.RELOAD, Proof.OPERATORS_WORD);
      case UNFILLED, UNKNOWN_IDS, LATER_ITEMS -> new Rule(Closes.NONE, Proof.RELOAD);
      // One that may stand for a missing delete has a gap of another kind beside it.
      case QUESTION -> new Rule(Closes.NONE, Proof.OPERATORS_WORD);
      case UNDECIDED -> new Rule(Closes.NONE, Proof.RELOAD, Proof.OPERATORS_WORD);
      // A reload may spell the ids as before.
      case PADDED_IDS -> new Rule(Closes.NONE, Proof.CLEAN_SCAN, Proof.OPERATORS_WORD);
      case OTHER_SPELLINGS -> new Rule(Closes.NONE, Proof.CLEAN_SCAN);
      // No event lifts a takedown meanwhile, and a reload would bring the same rows.
      case SECOND_ROWS -> new Rule(Closes.NONE, Proof.OPERATORS_WORD);
      case PADDED_TAKEDOWN ->
          new Rule(Closes.THOSE_THAT_DECIDE, Proof.CLEAN_SCAN, Proof.OPERATORS_WORD);
      // Without lives, a reload does not say which item a row is of.
      case REUSED_IDS -> new Rule(Closes.THOSE_THAT_DECIDE, Proof.OPERATORS_WORD);
      // The delete that may be missing is the item's.
      case LIFELESS_VALUES -> new Rule(Closes.ALL, Proof.RELOAD, Proof.OPERATORS_WORD);
      case FIRST_READ, FIRST_READ_OF_BLOCKS ->
          new Rule(Closes.THOSE_THAT_CAN_HIDE, Proof.WHOLE_READ, Proof.NEVER_IN_FORCE);
      case CATCHING_UP -> new Rule(Closes.NONE, Proof.WHOLE_READ, Proof.NEVER_IN_FORCE);
      case UNCOMPARED ->
          new Rule(Closes.NONE, Proof.RELOAD, Proof.WHOLE_READ, Proof.OPERATORS_WORD);
      case OVERDUE, CONTRADICTED -> new Rule(Closes.NONE, Proof.CLEAN_SCAN);
      case STARTED_OVER -> new Rule(Closes.THOSE_THAT_DECIDE, Proof.RELOAD, Proof.OPERATORS_WORD);
    };
  }

  public boolean isEndedBy(Proof proof) {
    return rule().endings().contains(proof);
  }

  boolean closes(Configuration configuration, GroupSpec group) {
    return switch (rule().closes()) {
      case NONE -> false;
      case THOSE_THAT_CAN_HIDE -> configuration.valueCanHide(group);
      case THOSE_THAT_DECIDE -> configuration.decidesWhatIsServed(group);
      case ALL -> true;
    };
  }

  /** Whether release 0.5.0 closed searches for it. It only named the source of any other. */
  public boolean closedBefore06() {
    return closedBefore06;
  }

  /** While the lookup keeps up with later items, a reply lacks nothing. */
  public boolean namesItsSource() {
    return this != LATER_ITEMS;
  }

  public boolean isFirstRead() {
    return this == FIRST_READ || this == FIRST_READ_OF_BLOCKS;
  }

  /** Whether the source's own events may yet end it. */
  public boolean awaitsRows() {
    return isFirstRead() || this == CATCHING_UP || this == STARTED_OVER;
  }

  /**
   * @param detail tells several of one source and group apart; empty if there is only one
   */
  String cause(String detail) {
    return word.isEmpty() || detail.isEmpty() ? word + detail : word + ":" + detail;
  }

  static Doubt of(String cause) {
    for (Doubt kind : values()) {
      if (cause.equals(kind.word) || cause.startsWith(kind.word + ":")) {
        return kind;
      }
    }
    return LOSS;
  }
}
