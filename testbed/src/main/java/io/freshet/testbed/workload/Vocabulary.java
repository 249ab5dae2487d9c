package io.freshet.testbed.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/** 60,000 made-up words in seven scripts. The word of rank r is used in proportion to 1/r. */
public final class Vocabulary {
  public static final int SIZE = 60_000;

  private static final List<String> LATIN = syllables("bcdfghklmnprstv", "aeiou");

  /** The script of each rank, in a cycle of 20. */
  private static final List<List<String>> SCRIPTS =
      Stream.concat(
              Collections.nCopies(13, LATIN).stream(),
              Stream.of(
                  syllables("bcçdfjlmnñrst", "aáéèioöuü"),
                  syllables("бвгдзклмнпрст", "аеиоуя"),
                  syllables("βγδθκλμνπρτφ", "αεηιοω"),
                  syllables("بتجدرسفقكلمن", "اوي"),
                  syllables("कगचजतदनपबमरल", "ािीुेो"),
                  range('一', 2000),
                  range('가', 2000)))
          .toList();

  private static final List<String> WORDS = invent();
  private static final SharedStateDiscreteSampler RANKS = zipf();

  private static final int SLOT_BYTES = 25;

  /** By rank, a slot with the length of the word's UTF-8, and then those bytes. */
  private static final byte[] SPELLINGS = spellings();

  private Vocabulary() {}

  /** The word of a rank, where 0 is the commonest. */
  public static String word(int rank) {
    return WORDS.get(rank);
  }

  public static List<String> words(Dice dice, int count) {
    return Arrays.asList(
        Arrays.stream(ranks(dice, count)).mapToObj(WORDS::get).toArray(String[]::new));
  }

  static int[] ranks(Dice dice, int count) {
    SharedStateDiscreteSampler sampler = RANKS.withUniformRandomProvider(dice);
    int[] ranks = new int[count];
    for (int i = 0; i < count; i++) {
      ranks[i] = sampler.sample();
    }
    return ranks;
  }

  /** Whole slots are copied, so no branch depends on a word and the cache misses overlap. */
  static void spell(int[] ranks, byte[] between, ByteWriter out) {
    int length = 0;
    for (int rank : ranks) {
      length += SPELLINGS[rank * SLOT_BYTES] + between.length;
    }
    byte[] text = new byte[length + SLOT_BYTES];
    int used = 0;
    for (int rank : ranks) {
      System.arraycopy(SPELLINGS, rank * SLOT_BYTES + 1, text, used, SLOT_BYTES - 1);
      used += SPELLINGS[rank * SLOT_BYTES];
      for (byte separator : between) {
        text[used++] = separator;
      }
    }
    out.raw(text, 0, length - between.length);
  }

  private static byte[] spellings() {
    ByteBuffer slots = ByteBuffer.allocate(SIZE * SLOT_BYTES);
    for (int rank = 0; rank < SIZE; rank++) {
      byte[] utf8 = WORDS.get(rank).getBytes(UTF_8);
      slots.slice(rank * SLOT_BYTES, SLOT_BYTES).put((byte) utf8.length).put(utf8);
    }
    return slots.array();
  }

  private static List<String> invent() {
    Dice dice = new Dice(0);
    Set<String> words = new LinkedHashSet<>();
    while (words.size() < SIZE) {
      List<String> script = SCRIPTS.get(words.size() % SCRIPTS.size());
      boolean ideographic = script.size() > 1000;
      int length = ideographic || words.size() < 200 ? 2 : dice.nextInt(3, 5);
      words.add(
          Stream.generate(() -> dice.pick(script)).limit(length).collect(Collectors.joining()));
    }
    return List.copyOf(words);
  }

  private static SharedStateDiscreteSampler zipf() {
    double[] weights = IntStream.rangeClosed(1, SIZE).mapToDouble(rank -> 1.0 / rank).toArray();
    return AliasMethodDiscreteSampler.of(new Dice(0), weights);
  }

  private static List<String> syllables(String consonants, String vowels) {
    return consonants
        .chars()
        .boxed()
        .flatMap(c -> vowels.chars().mapToObj(v -> Character.toString(c) + Character.toString(v)))
        .toList();
  }

  private static List<String> range(char first, int count) {
    return IntStream.range(first, first + count).mapToObj(Character::toString).toList();
  }
}
