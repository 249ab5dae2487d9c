package io.freshet.testbed.api;

import static io.freshet.testbed.api.Caller.put;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.ItemId;
import io.freshet.model.RowKeys;
import io.freshet.server.backup.folder.Block;
import io.freshet.testbed.sources.PostgresServer;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Searches three nodes' disks for what was deleted. Every secret has a {@code qz} in it. */
@Timeout(600)
class ErasureTest {
  private static final int ITEMS = 6000;
  private static final long SECRET_NUMBER = 0x5a71_3c29_4b6d_1e77L;

  @TempDir Path folder;
  private PostgresServer postgres;
  private LocalCluster cluster;
  private Caller node;

  @BeforeEach
  void start() throws IOException {
    postgres = PostgresServer.start("fsync=off");
    postgres.execute(
        "postgres",
        """
        create table creators (id text primary key, name text, banned boolean);
        create table ratings (id text primary key, stars text);
        insert into creators values ('c0', 'Ada Bakes', false), ('c1', 'qzname qzname and a long story of a name, qzname', true)\
        """);
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {title: text, tag: keyword, creator: keyword, raw: json, phone: long}}
          moderation: {fields: {state: keyword, note: text}, hide_when: {state: down}}
          rating: {fields: {stars: long}}
          look: {fields: {vector: vector}}
          creator: {link: catalog.creator, fields: {name: text, banned: boolean}, hide_when: {banned: true}}
        sources:
          db: {type: postgres, url: '%s', tables: [{table: creators, group: creator}, {table: ratings, group: rating}]}
        """
            .formatted(postgres.url("postgres"));
    cluster = LocalCluster.builder(folder).nodes(3).yaml(yaml).jvmOptions("-Xmx512m").start();
    node = new Caller(cluster.url(0));
    write(
        put(
            "victim",
            "catalog",
            1,
            "{'title':'qzfirst qzfirst qzfirst qzfirst, in a title of some length','tag':['qztag'],'creator':'c0','phone':"
                + SECRET_NUMBER
                + "}"),
        put(
            "victim",
            "moderation",
            1,
            "{'state':'down','note':'qznote is why it went, and qznote is long enough'}"),
        put("victim", "look", 1, "{'vector':[0.1,0.2,0.3,0.4,0.5,0.6,0.7,0.8,0.9,1,2,3]}"));
    for (int from = 0; from < ITEMS; from += 1000) {
      write(
          IntStream.range(from, from + 1000)
              .mapToObj(item -> ordinary(item, 1))
              .toArray(String[]::new));
      // Often enough to get into a dictionary of compression.
      write(
          put(
              "victim",
              "catalog",
              2 + from,
              "{'title':'qzlater qzlater "
                  + from
                  + "','tag':['qztag','qzrare"
                  + from
                  + "'],'creator':'c0','raw':['"
                  + "qzraw-and-more,".repeat(9)
                  + "'],'phone':"
                  + SECRET_NUMBER
                  + "}"));
    }
    postgres.execute("postgres", "insert into ratings values ('victim', 'qzletter')");
    eventually(() ->
        assertThat(node.command("dead-letters", "list", "db", "--json").out())
            .contains("qzletter"));
    write(put("shown", "catalog", 1, "{'title':'qzshown qzshown'}"));
    assertThat(node.send("POST", "/v1/search", "{'q':'qzshown'}").body()).contains("shown");
    cluster.stop();
    for (int i = 0; i < 3; i++) {
      cluster.restart(i);
    }
    cluster.awaitServing();
  }

  @AfterEach
  void stop() {
    cluster.close();
    postgres.close();
  }

  private static String ordinary(int item, long version) {
    return put(
        "i" + item,
        "catalog",
        version,
        "{'title':'loaf number %d of rye and spelt, as version %d has it','tag':['t%d'],'creator':'c%d','raw':['%s']}"
            .formatted(
                item,
                version,
                item % 200,
                item % 100 == 1 ? 1 : 0,
                ("crumb-" + item % 7 + ",").repeat(20)));
  }

  private void write(String... lines) {
    eventually(() -> {
      Caller.Answer answer = node.write(lines);
      assertThat(answer.status()).as(answer.body()).isEqualTo(200);
      assertThat(
              node.get(
                      "/v1/cut?wait_for="
                          + answer.headers().firstValue("Freshet-Token").orElseThrow())
                  .status())
          .isEqualTo(200);
    });
  }

  @Test
  void eraseTakesAnItemAndACreatorOffEveryDiskThroughAKillAndUnderLoad() throws Exception {
    assertThat(node.command("erase", "victim").err()).contains("has not been deleted");
    assertThat(node.command("erase", "nobody").err()).contains("no item and no parent");
    FileTime beforeDeletes = deleteSecrets();
    assertThat(filesWithSecrets())
        .anyMatch(file -> file.contains("raft/log"))
        .anyMatch(file -> file.contains("raft/stores/control"))
        .anyMatch(file -> file.contains("search/"));
    assertThat(storedValuesOf("victim")).isNotEmpty();

    CompletableFuture<Caller.Run> erase =
        CompletableFuture.supplyAsync(
            () -> {
              // Some nodes begin on this round, and others on a later one.
              node.send("POST", "/v1/erasure/shown", "");
              node.get("/v1/erasure");
              return node.command("erase", "victim", "shown", "c1");
            },
            Thread::startVirtualThread);
    long version = 1;
    for (Stopwatch time = Stopwatch.createStarted(); !erase.isDone() || version < 5; version++) {
      assertThat(time.elapsed())
          .as(() -> node.get("/v1/erasure").body())
          .isLessThan(Duration.ofMinutes(4));
      long next = version + 1;
      write(
          IntStream.range(0, 300)
              .mapToObj(item -> ordinary(item * 20, next))
              .toArray(String[]::new));
      assertThat(
              node.send(
                      "POST",
                      "/v1/search",
                      "{'q':'loaf','count':true,'limit':0,'timeout_ms':30000}")
                  .json()
                  .path("total")
                  .asInt())
          .isEqualTo(ITEMS - ITEMS / 100);
      if (version == 3) {
        cluster.restart(1);
      }
    }

    assertThat(erase.join().out())
        .as(erase.join().err())
        .contains("Erased victim (item)", "Erased c1 (creator)");
    assertThat(node.get("/v1/items/i20").body()).contains("as version " + version + " has it");
    assertErased(beforeDeletes);
  }

  @Test
  void thePassOverAllRowsDoesTheSameAndWaitsForANodeThatIsAway() throws Exception {
    FileTime beforeDeletes = deleteSecrets();
    cluster.kill(2);

    assertThat(node.send("POST", "/v1/erasure", "").status()).isEqualTo(200);
    eventually(() -> assertThat(node.get("/v1/erasure").body()).contains("does not answer"));
    cluster.restart(2);
    assertThat(node.command("erase", "--all").exitCode()).isZero();

    assertErased(beforeDeletes);
  }

  private FileTime deleteSecrets() {
    FileTime before = FileTime.from(Instant.now());
    write(
        "{'id':'victim','delete':true,'version':99999}",
        "{'id':'shown','delete':true,'version':2}");
    postgres.execute("postgres", "delete from ratings; delete from creators where id = 'c1'");
    eventually(() ->
        assertThat(node.command("dead-letters", "list", "db", "--json").out())
            .contains("they stay hidden"));
    return before;
  }

  private void assertErased(FileTime beforeDeletes) throws Exception {
    assertThat(filesWithSecrets()).isEmpty();
    assertThat(storedValuesOf("victim")).isEmpty();
    assertThat(node.command("audit").exitCode()).isZero();
    assertThat(node.command("backup", folder.resolve("backup")).exitCode()).isZero();
    for (Path part : filesIn(folder.resolve("backup"))) {
      try (InputStream in = Files.newInputStream(part)) {
        assertThat(
                hasSecret(
                    (part.toString().endsWith(".gz")
                        ? new GZIPInputStream(in).readAllBytes()
                        : part.toString().endsWith(".rows")
                            ? expandBlocks(in)
                            : in.readAllBytes())))
            .as("%s", part)
            .isFalse();
      }
    }

    assertThat(node.write(put("victim", "catalog", 7, "{'title':'old'}")).body())
        .contains("deleted");
    write(
        "{'id':'victim','group':'catalog','version':100000,'create':true,'fields':{'title':'new'}}");
    assertThat(node.get("/v1/items/victim").status()).isEqualTo(404);
    assertThat(node.get("/v1/items/victim?include_hidden=true").body()).contains("down");
    assertThat(node.get("/v1/items/i101").status()).isEqualTo(404);

    cluster.stop();
    assertThat(filesWithSecrets()).isEmpty();
    // So no packed record, column or vector from before is left either.
    assertThat(filesIn(folder))
        .filteredOn(file -> file.toString().contains("/search/"))
        .isNotEmpty()
        .allMatch(file -> file.toFile().lastModified() > beforeDeletes.toMillis());
  }

  private List<String> filesWithSecrets() throws IOException {
    List<String> found = new ArrayList<>();
    for (int i = 0; i < cluster.size(); i++) {
      for (Path file : filesIn(cluster.data(i))) {
        try {
          if (hasSecret(Files.readAllBytes(file))) {
            found.add(folder.relativize(file).toString());
          }
        } catch (NoSuchFileException _) {
          // Its node has removed it meanwhile.
        }
      }
    }
    return found;
  }

  private static boolean hasSecret(byte[] content) {
    String text = new String(content, ISO_8859_1);
    String number = new String(Longs.toByteArray(SECRET_NUMBER), ISO_8859_1);
    return Stream.of(
            "qzfirst",
            "qzlater",
            "qztag",
            "qzrare",
            "qzraw",
            "qznote",
            "qzname",
            "qzletter",
            "qzshown",
            number,
            new StringBuilder(number).reverse().toString())
        .anyMatch(text::contains);
  }

  /**
   * The tables that have a large value of an item, however it is packed and whether or not it is
   * live.
   */
  private List<Path> storedValuesOf(String id) throws IOException, RocksDBException {
    RocksDB.loadLibrary();
    List<Path> found = new ArrayList<>();
    for (Path table :
        filesIn(folder).stream().filter(file -> file.toString().endsWith(".sst")).toList()) {
      try (Options options = new Options();
          ReadOptions reading = new ReadOptions();
          SstFileReader reader = new SstFileReader(options)) {
        reader.open(table.toString());
        try (SstFileReaderIterator entries = reader.newIterator(reading)) {
          entries.seek(RowKeys.largeValue(ItemId.of(id), 0));
          if (entries.isValid()
              && entries.key()[0] == RowKeys.firstLargeValue()[0]
              && RowKeys.idOfLargeValue(entries.key()).toString().equals(id)) {
            found.add(table);
          }
        }
      }
    }
    return found;
  }

  private static List<Path> filesIn(Path root) {
    return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(root.toFile()))
        .filter(File::isFile)
        .map(File::toPath)
        .toList();
  }

  private static void eventually(ThrowingRunnable assertion) {
    Awaitility.await().atMost(Duration.ofSeconds(90)).untilAsserted(assertion);
  }

  private static byte[] expandBlocks(InputStream part) throws IOException {
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    for (byte[] length = part.readNBytes(Integer.BYTES);
        length.length > 0;
        length = part.readNBytes(Integer.BYTES)) {
      plain.write(Block.expand(part.readNBytes(Ints.fromByteArray(length))));
    }
    return plain.toByteArray();
  }
}
