package io.freshet.sources.postgres.spelling;

import static java.util.Objects.requireNonNullElse;

import io.freshet.control.Metadata;
import io.freshet.model.CaseFolding;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how a source spells the ids of its items, and of its parents whose bans outlast their
 * rows. Which way {@code Spelling} chooses depends on the tables, and a change gives every item
 * whose id has a capital another id, apart from its takedowns and its other writers' groups. So a
 * change waits for the operator.
 */
public final class IdSpelling {
  private static final String PREFIX = "sources/id-spelling/";
  private static final int MAX_SOURCES = 1000;

  /**
   * @param wanted what the tables call for now; the same if nothing is to be decided
   * @param groups those that the source feeds, by which it is known under another name
   * @param others the spelling of the groups that its question leaves out, or that it has given up
   */
  public record Choice(
      Foldings inUse, Foldings wanted, List<String> groups, Map<String, CaseFolding> others) {
    public Choice {
      others = requireNonNullElse(others, Map.of());
    }

    boolean names(String group) {
      return groups.contains(group) || others.containsKey(group);
    }

    @Nullable CaseFolding spellingOf(GroupSpec group) {
      return others.getOrDefault(
          group.name(), group.link() != null ? inUse.parents().get(group.name()) : inUse.items());
    }

    boolean asksAboutItems() {
      return inUse.items() != wanted.items();
    }
  }

  /**
   * @param items null if the source has had no table of items
   * @param parents by the linked group's name, since a restore may change its id
   */
  public record Foldings(@Nullable CaseFolding items, Map<String, CaseFolding> parents) {
    /** These, and the other's where these have none. */
    Foldings or(Foldings other) {
      Map<String, CaseFolding> all = new TreeMap<>(other.parents);
      all.putAll(parents);
      return new Foldings(items != null ? items : other.items, all);
    }
  }

  private final Metadata metadata;
  private final Configuration configuration;
  private final Stored<Choice> stored;
  private final String source;

  public IdSpelling(Context context, String source) {
    this.source = source;
    metadata = context.metadata();
    configuration = context.configuration();
    stored = of(context, source);
  }

  public static Stored<Choice> of(Context context, String source) {
    return new Stored<>(context.metadata(), PREFIX + source, Choice.class);
  }

  /**
   * @throws InvalidInputException if the tables would be staged under other ids than before
   */
  public void requireUnchanged(List<Table> tables) throws InterruptedException {
    CaseFolding ofItems = null;
    Map<String, CaseFolding> ofParents = new TreeMap<>();
    for (Table table : tables) {
      CaseFolding folding = table.columns().getFirst().folding();
      if (table.group().link() == null) {
        ofItems = folding;
      } else if (table.mapping().keepsBans()) {
        ofParents.put(table.group().name(), folding);
      }
    }
    Foldings now = new Foldings(ofItems, ofParents);
    List<Choice> records = newestFirst();
    Choice choice = stored.update(own -> choose(tables, now, records, own));
    if (choice.asksAboutItems()) {
      throw refusal(
          "the items' ids",
          ofItems,
          "An item whose id changes loses its takedowns and what other writers gave it");
    }
    for (Table table : tables) {
      String group = table.group().name();
      if (choice.inUse().parents().get(group) != choice.wanted().parents().get(group)) {
        throw refusal(
            "the ids of " + group,
            ofParents.get(group),
            "A ban that has outlasted its row no longer holds if its parent's id changes");
      }
    }
  }

  /**
   * Holds each group to the spelling of the source that fed it last. A record that asks changes no
   * group's spelling, so it stays true if the change is undone, or another follows.
   */
  private Choice choose(
      List<Table> tables, Foldings now, List<Choice> records, @Nullable Choice own) {
    Map<String, CaseFolding> ofItemGroups = new TreeMap<>();
    Map<String, CaseFolding> ofParents = new TreeMap<>();
    for (Table table : tables) {
      String group = table.group().name();
      boolean isLinked = table.group().link() != null;
      Choice fallback = own != null && (isLinked || !own.asksAboutItems()) ? own : null;
      Choice last = lastToName(group, records).orElse(fallback);
      CaseFolding used = last == null ? null : last.spellingOf(table.group());
      if (used != null) {
        (isLinked ? ofParents : ofItemGroups).put(group, used);
      }
    }
    CaseFolding items =
        ofItemGroups.values().stream()
            .filter(used -> used != now.items())
            .findFirst()
            .orElse(now.items());
    Foldings found = new Foldings(items, ofParents);
    Foldings inUse = own == null ? found : found.or(own.inUse());
    List<String> groups =
        tables.stream()
            .map(Table::group)
            .filter(group ->
                items == now.items()
                    || group.link() != null
                    || ofItemGroups.get(group.name()) == items)
            .map(GroupSpec::name)
            .toList();
    Map<String, CaseFolding> others = own == null ? new TreeMap<>() : spellingsOf(own, records);
    others.putAll(ofItemGroups);
    groups.forEach(others::remove);
    return new Choice(inUse.or(now), now.or(inUse), groups, others);
  }

  private static Optional<Choice> lastToName(String group, List<Choice> records) {
    return records.stream().filter(one -> one.names(group)).findFirst();
  }

  /** The present spelling of each group that a record names. Another source may have changed it. */
  private Map<String, CaseFolding> spellingsOf(Choice choice, List<Choice> records) {
    Map<String, CaseFolding> spellings = new TreeMap<>();
    for (GroupSpec group : configuration.groups()) {
      CaseFolding used = lastToName(group.name(), records).orElse(choice).spellingOf(group);
      if (used != null && choice.names(group.name())) {
        spellings.put(group.name(), used);
      }
    }
    return spellings;
  }

  /**
   * The source's record, as it may be written again: it outranks no newer one with a stale word.
   */
  public @Nullable Choice current() throws InterruptedException {
    Choice choice = stored.get();
    if (choice == null) {
      return null;
    }
    Map<String, CaseFolding> others = spellingsOf(choice, newestFirst());
    choice.groups().forEach(others::remove);
    return new Choice(choice.inUse(), choice.wanted(), choice.groups(), others);
  }

  private List<Choice> newestFirst() throws InterruptedException {
    return Task.await(metadata.list(PREFIX, PREFIX, MAX_SOURCES)).stream()
        .sorted(Comparator.comparingLong(Metadata.Entry::revision).reversed())
        .map(entry -> Stored.decode(entry, Choice.class))
        .toList();
  }

  private InvalidInputException refusal(String ids, @Nullable CaseFolding wanted, String harm) {
    return new InvalidInputException(
        "with these tables %s would %s. %s. Undo the change, or accept that with `freshet sources resume %s`"
            .formatted(
                ids,
                wanted == CaseFolding.NONE ? "no longer be in lower case" : "be in lower case",
                harm,
                source));
  }

  /** Says whether there was a change to accept. */
  public boolean accept() throws InterruptedException {
    Choice choice = current();
    if (choice == null || choice.inUse().equals(choice.wanted())) {
      return false;
    }
    stored.update(
        _ -> new Choice(choice.wanted(), choice.wanted(), choice.groups(), choice.others()));
    return true;
  }
}
