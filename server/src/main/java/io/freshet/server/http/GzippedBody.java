package io.freshet.server.http;

import io.freshet.model.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.IOUtils;

/** Unpacks a body, one chunk in each turn of the event loop, so that other requests go on. */
final class GzippedBody {
  private static final int CHUNK_BYTES = 64 << 10;

  private final InputStream plain;
  private final Executor eventLoop;
  private final Consumer<byte[]> receiver;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  private GzippedBody(InputStream plain, Executor eventLoop, Consumer<byte[]> receiver) {
    this.plain = plain;
    this.eventLoop = eventLoop;
    this.receiver = receiver;
  }

  /** The checksum comes last, so act on no chunk before this completes. */
  static CompletableFuture<Boolean> unpack(
      byte[] packed, Executor eventLoop, Consumer<byte[]> receiver) {
    try {
      // The JDK's reader would take a damaged member for the end of the body.
      InputStream plain =
          GzipCompressorInputStream.builder()
              .setInputStream(new ByteArrayInputStream(packed))
              .setDecompressConcatenated(true)
              .get();
      GzippedBody body = new GzippedBody(plain, eventLoop, receiver);
      body.nextChunk();
      return body.ended.whenComplete((_, _) -> IOUtils.closeQuietly(plain));
    } catch (IOException e) {
      throw damaged();
    }
  }

  private void nextChunk() {
    try {
      byte[] chunk = plain.readNBytes(CHUNK_BYTES);
      receiver.accept(chunk);
      if (chunk.length < CHUNK_BYTES) {
        ended.complete(true);
      } else {
        eventLoop.execute(this::nextChunk);
      }
    } catch (IOException e) {
      ended.completeExceptionally(damaged());
    } catch (RuntimeException e) {
      ended.completeExceptionally(e);
    }
  }

  private static InvalidInputException damaged() {
    return new InvalidInputException(
        "Content-Encoding says gzip, but the body is not gzipped, or is damaged or cut short");
  }
}
