package io.freshet.testbed.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.ImmutableIntArray;
import io.freshet.model.InvalidInputException;
import io.freshet.testbed.workload.Dice;
import io.freshet.testbed.workload.Vocabulary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Items with a name, a summary and a year. Their words have only the letters a to z and digits,
 * which every engine splits alike. If there are more items than lines, the lines repeat.
 */
public final class Corpus {
  public static final int PAGE = 10;

  private static final int FIRST_YEAR = 2000;
  private static final int YEARS = 25;
  private static final int MOST_WORD_CHARS = 40;
  private static final int YEAR = 1;
  private static final int SEARCH = 2;
  private static final CharMatcher IN_WORDS =
      CharMatcher.inRange('a', 'z').or(CharMatcher.inRange('0', '9')).precomputed();
  private static final Splitter WORDS = Splitter.on(IN_WORDS.negate()).omitEmptyStrings();
  private static final Splitter NAME_AND_SUMMARY = Splitter.on(Pattern.compile("\t| - ")).limit(2);

  private record Line(List<String> name, List<String> summary) {
    List<String> words() {
      return Stream.concat(name.stream(), summary.stream()).distinct().toList();
    }

    boolean has(String word) {
      return name.contains(word) || summary.contains(word);
    }
  }

  /** An item as it is loaded. */
  public record Item(String id, String name, String summary, int year) {}

  /** Asks for a page of the items that have all these words and are of this year or later. */
  public record Question(List<String> words, int since) {
    public String text() {
      return String.join(" ", words);
    }
  }

  private final long seed;
  private final int items;
  private final List<Line> lines;
  private final Map<String, ImmutableIntArray> linesByWord = new HashMap<>();

  private Corpus(long seed, int items, List<Line> lines) {
    this.seed = seed;
    this.items = items;
    this.lines = lines;
    Map<String, ImmutableIntArray.Builder> found = new HashMap<>();
    for (int line = 0; line < lines.size(); line++) {
      for (String word : lines.get(line).words()) {
        found.computeIfAbsent(word, _ -> ImmutableIntArray.builder(1)).add(line);
      }
    }
    found.forEach((word, numbers) -> linesByWord.put(word, numbers.build()));
  }

  /** Each line is a name, a tab or " - ", and a summary. A longer file is sampled evenly. */
  public static Corpus read(Path file, long seed, int items) throws IOException {
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new InvalidInputException(file + " is no file that can be read");
    }
    List<Line> all =
        new String(Files.readAllBytes(file), UTF_8)
            .lines()
            .map(NAME_AND_SUMMARY::splitToList)
            .map(parts -> line(parts.getFirst(), parts.size() > 1 ? parts.getLast() : ""))
            .filter(line -> !line.name().isEmpty() || !line.summary().isEmpty())
            .toList();
    if (all.isEmpty()) {
      throw new InvalidInputException(file + " has no word of the letters a to z or digits");
    }
    int kept = Math.min(items, all.size());
    return new Corpus(
        seed,
        items,
        IntStream.range(0, kept)
            .mapToObj(i -> all.get((int) ((long) i * all.size() / kept)))
            .toList());
  }

  /** From the Latin words of the {@link Vocabulary}. */
  public static Corpus madeUp(long seed, int items) {
    Dice dice = new Dice(seed);
    return new Corpus(
        seed,
        items,
        Stream.generate(() -> new Line(latin(dice, 1, 4), latin(dice, 4, 13)))
            .limit(items)
            .toList());
  }

  private static List<String> latin(Dice dice, int least, int below) {
    return Stream.generate(() -> Vocabulary.words(dice, 1).getFirst())
        .filter(IN_WORDS::matchesAllOf)
        .limit(dice.nextInt(least, below))
        .toList();
  }

  private static Line line(String name, String summary) {
    return new Line(words(name), words(summary));
  }

  private static List<String> words(String text) {
    return WORDS
        .splitToStream(text.toLowerCase(Locale.ROOT))
        .filter(word -> word.length() <= MOST_WORD_CHARS)
        .map(String::intern)
        .toList();
  }

  public int items() {
    return items;
  }

  public int distinctLines() {
    return lines.size();
  }

  public Item item(int number) {
    Line line = lineOf(number);
    return new Item(
        Integer.toString(number),
        String.join(" ", line.name()),
        String.join(" ", line.summary()),
        year(number));
  }

  /** One to three words of some item, so that words are asked for as often as they are used. */
  public Question question(long number) {
    Dice dice = new Dice(seed, SEARCH, number);
    List<String> own = new ArrayList<>(dice.pick(lines).words());
    List<String> words = new ArrayList<>();
    for (int left = dice.nextInt(1, 4); left > 0 && !own.isEmpty(); left--) {
      words.add(own.remove(dice.nextInt(own.size())));
    }
    return new Question(words, FIRST_YEAR + dice.nextInt(YEARS));
  }

  /** Whether the hits all match, each once, and are as many as there can be. */
  public boolean isAnswer(Question question, List<Integer> hits) {
    return Set.copyOf(hits).size() == hits.size()
        && hits.stream().allMatch(hit -> hit >= 0 && hit < items && matches(question, hit))
        && (hits.size() == PAGE || hits.size() == countUpToPage(question));
  }

  private long countUpToPage(Question question) {
    ImmutableIntArray rarest =
        question.words().stream()
            .map(word -> requireNonNull(linesByWord.get(word)))
            .min(Comparator.comparingInt(ImmutableIntArray::length))
            .orElseThrow();
    int count = 0;
    for (int i = 0; i < rarest.length() && count < PAGE; i++) {
      for (int item = rarest.get(i); item < items && count < PAGE; item += lines.size()) {
        count += matches(question, item) ? 1 : 0;
      }
    }
    return count;
  }

  private boolean matches(Question question, int item) {
    if (year(item) < question.since()) {
      return false;
    }
    for (String word : question.words()) {
      if (!lineOf(item).has(word)) {
        return false;
      }
    }
    return true;
  }

  private Line lineOf(int item) {
    return lines.get(item % lines.size());
  }

  private int year(int item) {
    return FIRST_YEAR + new Dice(seed, YEAR, item).nextInt(YEARS);
  }
}
