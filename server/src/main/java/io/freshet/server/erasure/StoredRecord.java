package io.freshet.server.erasure;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.control.recovery.Inherited;
import io.freshet.model.json.Json;
import io.freshet.sources.support.Task;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** A record that the control group keeps as JSON under one key. */
record StoredRecord<T extends Record>(String key, Class<T> type) {
  CompletableFuture<Optional<T>> read(Metadata metadata) {
    return metadata.get(key).thenApply(found -> found.map(this::decode));
  }

  Optional<T> read(Inherited metadata) {
    return metadata.get(key).map(this::decode);
  }

  void write(Inherited metadata, T value) {
    metadata.put(key, encode(value));
  }

  private ByteString encode(T value) {
    return ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(value));
  }

  /** Changes the stored one, or else the first, and gives the result. It blocks. */
  T update(Metadata metadata, T first, UnaryOperator<T> change) throws InterruptedException {
    while (true) {
      Optional<Metadata.Entry> found = Task.await(metadata.get(key));
      T next = change.apply(found.map(this::decode).orElse(first));
      long revision = found.map(Metadata.Entry::revision).orElse(0L);
      if (Task.await(metadata.compareAndSet(key, revision, encode(next)))) {
        return next;
      }
    }
  }

  private T decode(Metadata.Entry entry) {
    return Json.MAPPER.readValue(entry.value().toByteArray(), type);
  }
}
