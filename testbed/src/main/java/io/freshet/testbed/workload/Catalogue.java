package io.freshet.testbed.workload;

import io.freshet.model.Fields;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** What each group of each item holds at each version. */
public record Catalogue(long seed, Content content) {
  public static final int DIMENSIONS = 128;
  public static final int CATEGORIES = 20;
  public static final String PROBE_CATEGORY = "probe";
  public static final String ALLOWED = "ok";
  public static final String TAKEN_DOWN = "taken_down";

  private static final int TOPICS = 1000;
  private static final int WORDS_IN_A_KB = 130;
  private static final int CREATORS = 100_000;
  private static final long FIRST_PUBLISHED =
      Instant.parse("2016-01-01T00:00:00Z").getEpochSecond();
  private static final int TEN_YEARS_IN_SECONDS = 315_360_000;
  private static final List<String> REGIONS =
      List.of("us", "ca", "mx", "br", "gb", "de", "fr", "es", "in", "jp", "kr", "au", "ng", "za");

  /** Keys that keep the dice of one purpose apart from another's. Groups use their ids. */
  private static final int ITEM_TRAITS = -1;

  private static final int TOPIC_CENTRE = -2;

  /** What to search for, to find one version of a probe and no earlier one. */
  public sealed interface Clue {}

  /** A word of a text field. */
  public record Word(String field, String word) implements Clue {}

  /** A keyword, a number or a vector. */
  public record Value(String field, Object value) implements Clue {}

  /** The part of an item's catalog group that no version changes. */
  public record Listing(int creator, String category, long seconds, Instant published) {}

  public Catalogue(long seed) {
    this(seed, Content.PLAIN);
  }

  public Listing listing(int item) {
    Dice traits = new Dice(seed, item, ITEM_TRAITS);
    return new Listing(
        traits.nextInt(CREATORS),
        item < 0 ? PROBE_CATEGORY : category(traits.nextInt(CATEGORIES)),
        traits.nextLong(10, 3600),
        Instant.ofEpochSecond(FIRST_PUBLISHED + traits.nextInt(TEN_YEARS_IN_SECONDS)));
  }

  public float[] embedding(int item, long version) {
    return near(
        new Dice(seed, item, Group.EMBEDDING.id(), version),
        new Dice(seed, item, ITEM_TRAITS).nextInt(TOPICS));
  }

  public Clue clue(Write probe) {
    Group group = probe.group();
    int index = group == Group.MONETIZATION ? 1 : 0;
    String field = group.label() + "." + group.fields().get(index);
    String marker = marker(probe.item(), probe.version());
    return switch (group) {
      case CATALOG, CREATOR, TRANSCRIPT -> new Word(field, marker);
      case TOKENS, TAGS, RIGHTS -> new Value(field, marker);
      default -> new Value(field, values(probe.item(), group, probe.version()).get(index));
    };
  }

  /** A word that only this version of this probe holds. */
  private static String marker(int probe, long version) {
    return "z" + -probe + "w" + version;
  }

  public static String category(int number) {
    return "cat" + number;
  }

  /** The group's values by field id, in the Java types of {@link Fields}. */
  public List<Object> values(int item, Group group, long version) {
    List<Object> values = new ArrayList<>(unspelled(item, group, version));
    values.replaceAll(value -> value instanceof Words words ? words.toValue() : value);
    return values;
  }

  /** The same, with {@link Words} in place of what comes from the vocabulary. */
  public List<Object> unspelled(int item, Group group, long version) {
    String marker = item < 0 ? marker(item, version) : null;
    Dice dice = new Dice(seed, item, group.id(), version);
    Dice traits = new Dice(seed, item, ITEM_TRAITS);
    return switch (group) {
      case CATALOG -> {
        Listing listing = listing(item);
        yield List.of(
            Words.text(title(dice), marker),
            passage(dice, content.longTexts() ? wordsUpToKb(dice, 5) : dice.nextInt(20, 41), null),
            "c" + listing.creator(),
            listing.category(),
            listing.seconds(),
            listing.published());
      }
      case ENGAGEMENT -> {
        long views = item < 0 ? version : heavyTailed(traits) + version / 100;
        yield List.of(views, dice.nextLong(100 + views / 10));
      }
      case TOKENS ->
          List.of(Words.keywords(title(new Dice(seed, item, Group.CATALOG.id(), version)), marker));
      case QUALITY -> List.of(dice.nextInt(1, 1_000_000) / 1e6);
      case MODERATION -> List.of(state(item, version));
      case EMBEDDING -> List.of(embedding(item, version));
      case CREATOR -> List.of(Words.text(Vocabulary.ranks(dice, 2), marker), heavyTailed(dice));
      case TAGS -> List.of(Words.keywords(Vocabulary.ranks(dice, dice.nextInt(2, 7)), marker));
      case TRANSCRIPT -> {
        int words = content.longTexts() ? wordsUpToKb(dice, 60) : dice.nextInt(15, 26);
        yield List.of(passage(dice, words, marker));
      }
      case RIGHTS -> {
        int first = dice.nextInt(REGIONS.size() - 4);
        yield List.of(marked(REGIONS.subList(first, first + dice.nextInt(2, 6)), item, version));
      }
      case THUMBNAIL -> List.of("https://img.example/" + Items.id(item) + "/" + version + ".jpg");
      case MONETIZATION -> List.of(dice.percent(30), dice.nextInt(1, 1_000_000) / 100.0);
    };
  }

  public Fields fields(int item, Group group, long version) {
    return Fields.of(values(item, group, version).toArray());
  }

  /** Whether this version of the item's moderation group hides it. */
  public boolean hides(int item, long version) {
    return state(item, version).equals(TAKEN_DOWN);
  }

  /** Writes the group's fields as members of the open object. */
  public void writeFields(JsonGenerator out, int item, Group group, long version) {
    List<Object> values = values(item, group, version);
    for (int field = 0; field < values.size(); field++) {
      out.writeName(group.fields().get(field));
      switch (values.get(field)) {
        case Long number -> out.writeNumber(number);
        case Double number -> out.writeNumber(number);
        case Boolean flag -> out.writeBoolean(flag);
        case float[] vector -> {
          out.writeStartArray();
          for (float component : vector) {
            out.writeNumber(component);
          }
          out.writeEndArray();
        }
        case List<?> keywords ->
            out.writeArray(keywords.toArray(new String[0]), 0, keywords.size());
        case Object text -> out.writeString(text.toString());
      }
    }
  }

  /** Whether a served object holds this version's value for each of the group's fields. */
  public boolean matches(JsonNode served, int item, Group group, long version) {
    List<Object> values = values(item, group, version);
    return IntStream.range(0, values.size())
        .allMatch(field -> isSame(values.get(field), served.path(group.fields().get(field))));
  }

  private static boolean isSame(Object value, JsonNode served) {
    return switch (value) {
      case Long number -> served.isIntegralNumber() && served.longValue() == number;
      case Double number -> served.isNumber() && served.doubleValue() == number;
      case Boolean flag -> served.isBoolean() && served.booleanValue() == flag;
      case float[] vector ->
          served.size() == vector.length
              && IntStream.range(0, vector.length)
                  .allMatch(i -> (float) served.path(i).asDouble(Double.NaN) == vector[i]);
      case List<?> keywords ->
          keywords.equals(served.valueStream().map(each -> each.asString("")).toList());
      case Object text -> served.isString() && served.stringValue().equals(text.toString());
    };
  }

  /** A vector near one of the topics, as embeddings of real videos gather round their subjects. */
  float[] nearAnyTopic(Dice dice) {
    return near(dice, dice.nextInt(TOPICS));
  }

  private float[] near(Dice dice, int topic) {
    Dice centre = new Dice(seed, topic, TOPIC_CENTRE);
    float[] vector = new float[DIMENSIONS];
    for (int i = 0; i < DIMENSIONS; i++) {
      vector[i] = (centre.nextInt(-1200, 1201) + dice.nextInt(-900, 901)) / 10_000f;
      if (content.fullVectors()) {
        vector[i] += dice.nextFloat() / 10_000;
      }
    }
    return vector;
  }

  /** A probe is hidden at its odd versions. Other items start allowed. */
  private String state(int item, long version) {
    if (item < 0) {
      return version % 2 == 1 ? TAKEN_DOWN : ALLOWED;
    }
    if (version == ChangeStream.FIRST_VERSION) {
      return ALLOWED;
    }
    int roll = new Dice(seed, item, Group.MODERATION.id(), version).nextInt(100);
    return roll < 3 ? TAKEN_DOWN : roll < 12 ? "limited" : ALLOWED;
  }

  private Object passage(Dice dice, int count, @Nullable String marker) {
    if (!content.prose()) {
      return Words.text(Vocabulary.ranks(dice, count), marker);
    }
    return Prose.of(Vocabulary.words(dice, count), dice) + (marker == null ? "" : " " + marker);
  }

  /** From 1 KB up, with each doubling as likely as the next. */
  private static int wordsUpToKb(Dice dice, int most) {
    return (int) (WORDS_IN_A_KB * StrictMath.pow(most, dice.nextDouble()));
  }

  private static int[] title(Dice dice) {
    return Vocabulary.ranks(dice, dice.nextInt(5, 12));
  }

  private static List<String> marked(List<String> words, int item, long version) {
    return item >= 0
        ? words
        : Stream.concat(words.stream(), Stream.of(marker(item, version))).toList();
  }

  private static long heavyTailed(Dice dice) {
    return 100_000_000L / dice.nextInt(1, 1_000_000);
  }
}
