package io.freshet.search.vector;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.VectorIndex;
import io.freshet.search.vector.VectorView.Part;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ChecksumIndexInput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The log on disk. A block's slots are written once for each size at which a checkpoint finds it,
 * and a checkpoint's description lists the blocks with their live slots.
 */
final class BlockFiles implements Closeable {
  private static final String CODEC = "FreshetVectors";
  private static final int FORMAT = 1;

  private final FSDirectory directory;

  /** The files known to be whole and synced. Checkpoints use it one after another. */
  private final Set<String> durable = ConcurrentHashMap.newKeySet();

  BlockFiles(Path folder) throws IOException {
    this.directory = new NIOFSDirectory(folder);
  }

  /** Reads the blocks of a checkpoint, and removes every other file. */
  List<Block> load(byte @Nullable [] description) throws IOException {
    List<Block> blocks = new ArrayList<>();
    if (description != null) {
      ByteArrayDataInput in = new ByteArrayDataInput(description);
      CodecUtil.checkHeader(in, CODEC, FORMAT, FORMAT);
      while (!in.eof()) {
        blocks.add(readBlock(in));
      }
    }
    keepOnly(Set.copyOf(durable));
    return blocks;
  }

  VectorIndex.Checkpoint checkpoint(VectorView view) {
    Set<String> names = new HashSet<>();
    return new VectorIndex.Checkpoint() {
      @Override
      public byte[] save() throws IOException {
        ByteBuffersDataOutput description = new ByteBuffersDataOutput();
        CodecUtil.writeHeader(description, CODEC, FORMAT);
        List<String> written = new ArrayList<>();
        for (Part part : view.parts()) {
          String name = name(part.block(), part.size());
          names.add(name);
          if (!durable.contains(name)) {
            write(name, part);
            written.add(name);
          }
          describe(description, part, view.epoch());
        }
        if (!written.isEmpty()) {
          directory.sync(written);
          directory.syncMetaData();
          durable.addAll(written);
        }
        return description.toArrayCopy();
      }

      @Override
      public void committed() throws IOException {
        keepOnly(names);
      }
    };
  }

  @Override
  public void close() throws IOException {
    directory.close();
  }

  private void write(String name, Part part) throws IOException {
    // A save that failed may have left the start of this file.
    Files.deleteIfExists(directory.getDirectory().resolve(name));
    try (IndexOutput out = directory.createOutput(name, IOContext.DEFAULT)) {
      CodecUtil.writeHeader(out, CODEC, FORMAT);
      part.block().writeSlots(out, part.size());
      CodecUtil.writeFooter(out);
    }
  }

  private static void describe(DataOutput out, Part part, long epoch) throws IOException {
    Block block = part.block();
    out.writeVLong(block.id);
    out.writeVInt(block.kind.field().group());
    out.writeVInt(block.kind.field().field());
    out.writeVInt(block.kind.width());
    out.writeVInt(part.size());
    FixedBitSet live = new FixedBitSet(part.size());
    for (int slot = 0; slot < part.size(); slot++) {
      if (block.isLive(slot, epoch)) {
        live.set(slot);
      }
    }
    for (long word : live.getBits()) {
      out.writeLong(word);
    }
  }

  private Block readBlock(DataInput description) throws IOException {
    long id = description.readVLong();
    FieldRef field = new FieldRef(description.readVInt(), description.readVInt());
    Block block = new Block(id, new Block.Kind(field, description.readVInt()));
    int size = description.readVInt();
    try (ChecksumIndexInput in = directory.openChecksumInput(name(block, size))) {
      CodecUtil.checkHeader(in, CODEC, FORMAT, FORMAT);
      block.readSlots(in, size);
      CodecUtil.checkFooter(in);
    }
    durable.add(name(block, size));
    FixedBitSet live = new FixedBitSet(size);
    description.readLongs(live.getBits(), 0, live.getBits().length);
    for (int slot = 0; slot < size; slot++) {
      if (!live.get(slot)) {
        block.retire(slot, 0);
      }
    }
    return block;
  }

  private void keepOnly(Set<String> names) throws IOException {
    durable.retainAll(names);
    for (String name : directory.listAll()) {
      if (!names.contains(name)) {
        directory.deleteFile(name);
      }
    }
  }

  private static String name(Block block, int size) {
    return block.id + "-" + size + ".vectors";
  }
}
