package io.freshet.search.index;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import io.freshet.model.config.GroupSpec;
import io.freshet.search.IndexView;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.NRTCachingDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Keeps each record as one Lucene document, and refreshes after each generation. */
final class WholeRecordIndex implements ShardIndex {
  private static final String FORMAT = "1";
  private static final Duration COMMIT_PERIOD = Duration.ofSeconds(10);

  private final Directory directory;
  private final IndexWriter writer;
  private final VectorIndex vectors;
  private final Executor background;
  private DirectoryReader reader;
  private Progress progress;
  private int ordinals;
  private long committedAt = System.nanoTime();
  private boolean broken;

  WholeRecordIndex(
      Path folder, long bufferBytes, VectorIndex.Factory vectorFactory, Executor background)
      throws IOException {
    this.background = background;
    directory = new NRTCachingDirectory(FSDirectory.open(folder.resolve("lucene")), 2, 16);
    IndexWriterConfig settings =
        new IndexWriterConfig(TextAnalyzer.INSTANCE)
            .setUseCompoundFile(false)
            .setCommitOnClose(false)
            .setMaxFullFlushMergeWaitMillis(0)
            .setRAMBufferSizeMB(Math.clamp(bufferBytes >> 20, 4, 128));
    writer = new IndexWriter(directory, settings);
    try {
      Map<String, String> saved = new HashMap<>();
      writer.getLiveCommitData().forEach(entry -> saved.put(entry.getKey(), entry.getValue()));
      String format = saved.getOrDefault("format", FORMAT);
      if (!format.equals(FORMAT)) {
        throw new IOException("unknown index format " + format);
      }
      progress =
          new Progress(
              Long.parseLong(saved.getOrDefault("oldest", "0")),
              Long.parseLong(saved.getOrDefault("newest", "0")));
      ordinals = Integer.parseInt(saved.getOrDefault("ordinals", "0"));
      reader = DirectoryReader.open(writer);
      String savedVectors = saved.get("vectors");
      vectors =
          vectorFactory.open(
              Files.createDirectories(folder.resolve("vectors")),
              savedVectors == null ? null : Base64.getDecoder().decode(savedVectors));
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(writer, directory);
      throw e;
    }
  }

  @Override
  public Progress progress() {
    return progress;
  }

  @Override
  public void apply(Configuration configuration, List<ItemRecord> records, Progress reached) {
    broken = true;
    try {
      Map<ItemId, RecordDocument> written = new HashMap<>();
      for (ItemRecord record : records) {
        RecordDocument held = written.get(record.id());
        if (held == null) {
          held = RecordDocument.find(reader, record.id());
        }
        if (held == null || record.row().sequence() > held.record().row().sequence()) {
          written.put(record.id(), replace(configuration, held, record));
        }
      }
      DirectoryReader refreshed = DirectoryReader.openIfChanged(reader, writer);
      if (refreshed != null) {
        reader.decRef();
        reader = refreshed;
      }
      progress = reached;
      if (System.nanoTime() - committedAt > COMMIT_PERIOD.toNanos()) {
        commit();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    broken = false;
  }

  private RecordDocument replace(
      Configuration configuration, @Nullable RecordDocument held, ItemRecord record)
      throws IOException {
    Row before = held == null ? Row.EMPTY : held.record().row();
    Row after =
        record
            .row()
            .withValuesAfter(
                -1,
                group ->
                    requireNonNull(before.cell(group).fields(), "a left-out value is not held"));
    RecordDocument next =
        new RecordDocument(
            held == null ? ordinals++ : held.ordinal(),
            new ItemRecord(record.id(), record.visibility(), after));
    writer.updateDocument(
        new Term(RecordDocument.ID, new BytesRef(record.id().utf8())),
        next.toLucene(configuration));
    for (GroupSpec group : configuration.groups()) {
      for (FieldSpec field : group.fields()) {
        if (field.type() == FieldType.VECTOR && field.indexed()) {
          float[] vector = vector(after, group, field);
          if (!Arrays.equals(vector, vector(before, group, field))) {
            vectors.put(new FieldRef(group.id(), field.id()), next.ordinal(), vector);
          }
        }
      }
    }
    return next;
  }

  private static float @Nullable [] vector(Row row, GroupSpec group, FieldSpec field) {
    Fields value = row.cell(group.id()).fields();
    return value == null ? null : (float[]) value.get(field.id());
  }

  private void commit() throws IOException {
    VectorIndex.Checkpoint checkpoint = vectors.checkpoint();
    writer.setLiveCommitData(
        Map.of(
                "format", FORMAT,
                "oldest", Long.toString(progress.oldest()),
                "newest", Long.toString(progress.newest()),
                "ordinals", Integer.toString(ordinals),
                "vectors", Base64.getEncoder().encodeToString(checkpoint.save()))
            .entrySet());
    writer.commit();
    checkpoint.committed();
    committedAt = System.nanoTime();
  }

  @Override
  public IndexView openView() {
    verify(progress.isExact(), "a view needs exact progress, not %s", progress);
    try {
      return new WholeRecordView(progress.newest(), reader, vectors.openView(), background);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try (directory;
        writer;
        vectors) {
      if (!broken) {
        commit();
      }
      reader.decRef();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
