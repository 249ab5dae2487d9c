package io.freshet.search.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.ItemRecord;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.terms.*;
import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.query.wire.WordCounts;
import java.nio.file.Path;
import java.util.*;
import java.util.stream.*;
import java.util.zip.*;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints how far a table's counts are from the true ones. It asserts nothing. */
class WordCountTrial {
  @Test
  void run(@TempDir Path folder) throws Exception {
    List<String> jdk = new ArrayList<>();
    try (ZipFile zip = new ZipFile(System.getProperty("java.home") + "/lib/src.zip")) {
      for (ZipEntry e : Collections.list(zip.entries())) {
        jdk.add(new String(zip.getInputStream(e).readNBytes(30_000), UTF_8));
      }
    }
    Random random = new Random(1);
    List<String> zipf = Stream.generate(() -> random.doubles(1000).mapToObj(d -> word((int) Math.pow(2e6, d))).collect(Collectors.joining(" "))).limit(6000).toList();
    for (int[] c : new int[][] {{1, 100}, {1, 400}, {4, 200}, {12, 800}}) {
      trial("jdk", jdk, folder, c[0], c[1]);
      trial("zipf", zipf, folder, c[0], c[1]);
    }
  }

  static String word(int n) {
    StringBuilder s = new StringBuilder("w");
    for (; n > 0; n /= 26) s.append((char) ('a' + n % 26));
    return s.toString();
  }

  void trial(String name, List<String> texts, Path folder, int shards, long mb) {
    try (TestCluster cluster = new TestCluster(1, folder.resolve(name + shards + "-" + mb), 1, shards, 1, mb << 20)) {
      for (int i = 0; i < texts.size(); i += 500) {
        List<ItemRecord> batch = new ArrayList<>();
        for (int j = i; j < Math.min(texts.size(), i + 500); j++) batch.add(cluster.record("i" + j, Map.of("catalog.body", texts.get(j))));
        for (int s = 0; s < shards; s++) cluster.nodes.getFirst().dropViews(s, _ -> true);
        cluster.commit(batch);
      }
      long t0 = System.nanoTime();
      WordCounts table = cluster.tableOf(cluster.search("{'q':'class'}"));
      long ms = (System.nanoTime() - t0) / 1_000_000;
      Map<String, Long> truth = new HashMap<>();
      Set<Dictionary> parts = new HashSet<>();
      for (var views : cluster.nodes.getFirst().views.values())
        for (SegmentView s : ((SearchView) views.lastEntry().getValue()).segments()) parts.addAll(s.dictionary().parts());
      for (Dictionary d : parts) {
        TermCursor c = d.terms();
        for (BytesRef t; (t = c.next()) != null; ) if (!WholeFields.isMarker(t)) truth.merge(t.utf8ToString(), (long) c.docFreq(), Long::sum);
      }
      Map<String, Long> got = new HashMap<>();
      for (int i = 0; i < table.getWordsCount(); i++) got.put(table.getWords(i), table.getCounts(i));
      var top = truth.entrySet().stream().sorted(Map.Entry.<String, Long>comparingByValue().reversed()).toList();
      StringBuilder out = new StringBuilder("TRIAL %s docs=%d shards=%d mb=%d ms=%d dicts=%d over25k=%d terms=%d listed=%d unlisted=%d".formatted(name, texts.size(), shards, mb, ms, parts.size(), parts.stream().filter(d -> d.termCount() > 25000).count(), parts.stream().mapToLong(Dictionary::termCount).sum(), got.size(), table.getUnlisted()));
      for (int[] r : new int[][] {{0, 1000}, {1000, 5000}, {5000, 10000}}) {
        var some = top.subList(r[0], r[1]);
        double[] err = some.stream().mapToDouble(e -> 100 * (rarity(Math.max(Math.max(1, table.getUnlisted() / 2), got.getOrDefault(e.getKey(), 0L)), texts.size()) - rarity(e.getValue(), texts.size())) / Math.max(1, rarity(e.getValue(), texts.size()))).map(Math::abs).sorted().toArray();
        out.append(" | %d: df=%d missing=%d err%% mean %.1f max %.1f".formatted(r[1], some.getLast().getValue(), some.stream().filter(e -> !got.containsKey(e.getKey())).count(), Arrays.stream(err).average().orElseThrow(), err[err.length - 1]));
      }
      System.out.println(out);
    }
  }

  static double rarity(long n, long items) {
    return Math.log1p((items - n + 0.5) / (n + 0.5));
  }
}
