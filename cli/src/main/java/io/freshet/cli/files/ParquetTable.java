package io.freshet.cli.files;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.base.Utf8;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.PqStruct;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import io.freshet.cli.NativeLibraries;
import io.freshet.model.InvalidInputException;
import io.freshet.storage.Location;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.temporal.Temporal;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A Parquet file. Only the wanted columns are decoded. */
final class ParquetTable implements Table {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** Of a column's integers. The reader gives the bits of an unsigned one as a signed one. */
  private enum Sign {
    SIGNED,
    UNSIGNED,
    MIXED
  }

  private final ParquetFileReader file;
  private final List<String> header;
  private final int[] decoded;
  private final Sign[] signs;
  private final Iterator<ParquetFileReader.RowReaderBuilder> parts;
  private @Nullable RowReader rows;
  private long number;

  ParquetTable(Location path, Predicate<String> wanted) throws IOException {
    try {
      file = ParquetFileReader.open(RemoteParquet.open(path));
      header =
          file.getFileSchema().getRootNode().children().stream().map(SchemaNode::name).toList();
      decoded =
          IntStream.range(0, header.size())
              .filter(column -> wanted.test(header.get(column)))
              .toArray();
      signs =
          file.getFileSchema().getRootNode().children().stream()
              .map(ParquetTable::sign)
              .toArray(Sign[]::new);
      String[] names = IntStream.of(decoded).mapToObj(header::get).toArray(String[]::new);
      // In a projection, a dot always steps into a struct, and a bare name may find a nested leaf.
      Set<String> nested =
          file.getFileSchema().getRootNode().children().stream()
              .flatMap(ParquetTable::namesWithin)
              .collect(Collectors.toSet());
      ColumnProjection projection =
          names.length == 0
                  || Stream.of(names).anyMatch(name -> name.contains(".") || nested.contains(name))
              ? ColumnProjection.all()
              : ColumnProjection.columns(names);
      parts = parts(file).map(part -> part.projection(projection)).iterator();
    } catch (IOException | RuntimeException e) {
      throw unreadable(e);
    }
  }

  @Override
  public List<String> header() {
    return header;
  }

  @Override
  public boolean holdsJsonText(int column) {
    SchemaNode node = file.getFileSchema().getRootNode().children().get(column);
    while (node instanceof SchemaNode.GroupNode group && group.isList()) {
      node = group.getListElement();
    }
    return node instanceof SchemaNode.PrimitiveNode leaf
        && leaf.logicalType() instanceof LogicalType.JsonType;
  }

  @Override
  public @Nullable Row next() {
    try {
      while (rows == null || !rows.hasNext()) {
        if (!parts.hasNext()) {
          verify(number == file.getFileMetaData().numRows(), "it has not as many rows as it says");
          return null;
        }
        closeRows();
        rows = parts.next().build();
      }
      rows.next();
      number++;
      @Nullable JsonNode[] cells = new JsonNode[header.size()];
      for (int column : decoded) {
        Object value = rows.getValue(header.get(column));
        // Dataframes write NaN for a missing number.
        cells[column] =
            value == null || (value instanceof Number real && Double.isNaN(real.doubleValue()))
                ? null
                : toJson(
                    value,
                    file.getFileSchema().getRootNode().children().get(column),
                    signs[column]);
      }
      return new Row(number, cells, null);
    } catch (InvalidInputException e) {
      return Row.bad(number, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      throw unreadable(e);
    }
  }

  @Override
  public double progress() {
    return (double) number / Math.max(1, file.getFileMetaData().numRows());
  }

  @Override
  public void close() throws IOException {
    closeRows();
    file.close();
  }

  private void closeRows() {
    if (rows != null) {
      rows.close();
    }
  }

  /** The reader fails on a list in a row group without rows, so such groups are left out. */
  private static Stream<ParquetFileReader.RowReaderBuilder> parts(ParquetFileReader file) {
    List<RowGroup> groups = file.getFileMetaData().rowGroups();
    if (groups.stream().allMatch(group -> group.numRows() > 0)) {
      return Stream.of(file.buildRowReader());
    }
    return groups.stream()
        .filter(group -> group.numRows() > 0)
        .map(group -> {
          long start = group.columns().getFirst().chunkStartOffset();
          long bytes =
              group.columns().stream()
                  .mapToLong(column -> column.metaData().totalCompressedSize())
                  .sum();
          return file.buildRowReader().filter(RowGroupPredicate.byteRange(start, start + bytes));
        });
  }

  private static JsonNode toJson(@Nullable Object value, SchemaNode schema, Sign sign) {
    return switch (value) {
      case null -> NODES.nullNode();
      case String text -> NODES.stringNode(text);
      case Boolean flag -> NODES.booleanNode(flag);
      case BigDecimal decimal -> NODES.numberNode(decimal);
      case Double real -> NODES.numberNode(real);
      // Written with its own shortest digits, so that 0.1f arrives as 0.1.
      case Float real -> NODES.numberNode(real);

      case Number whole when whole.longValue() >= 0 || sign == Sign.SIGNED ->
          NODES.numberNode(whole.longValue());
      case Integer bits when sign == Sign.UNSIGNED ->
          NODES.numberNode(Integer.toUnsignedLong(bits));
      case Long bits when sign == Sign.UNSIGNED ->
          NODES.numberNode(new BigInteger(Long.toUnsignedString(bits)));
      case Number _ ->
          throw new InvalidInputException(
              "a nested value mixes signed and large unsigned integers");
      case Temporal _, UUID _ -> NODES.stringNode(value.toString());
      case byte[] bytes when Utf8.isWellFormed(bytes) -> NODES.stringNode(new String(bytes, UTF_8));
      case PqList list -> {
        // A repeated field is a list too, and is its own element.
        SchemaNode each =
            schema instanceof SchemaNode.GroupNode group && group.isList()
                ? group.getListElement()
                : schema;
        yield NODES
            .arrayNode()
            .addAll(list.values().stream().map(element -> toJson(element, each, sign)).toList());
      }
      case PqStruct struct when schema instanceof SchemaNode.GroupNode group -> {
        ObjectNode object = NODES.objectNode();
        for (SchemaNode member : group.children()) {
          object.set(member.name(), toJson(struct.getValue(member.name()), member, sign));
        }
        yield object;
      }
      case PqMap map when schema instanceof SchemaNode.GroupNode group -> {
        ObjectNode object = NODES.objectNode();
        for (PqMap.Entry entry : map.getEntries()) {
          JsonNode held =
              toJson(valueOf(map, entry, group.getMapValue()), group.getMapValue(), sign);
          object.set(key(toJson(entry.getKey(), group.getMapKey(), sign)), held);
        }
        yield object;
      }
      default ->
          throw new InvalidInputException(
              "a value is binary, an interval or a variant, which no field can hold");
    };
  }

  /** Where a nested list is null, the reader's untyped getter goes on to some other row's leaf. */
  private static @Nullable Object valueOf(PqMap map, PqMap.Entry entry, SchemaNode schema) {
    return switch (schema) {
      case SchemaNode.GroupNode group when group.isList() -> entry.getListValue();
      case SchemaNode.GroupNode group when group.isMap() -> entry.getMapValue();
      case SchemaNode.GroupNode group when MapStructs.areMisread(group) ->
          MapStructs.read(map, entry, group);
      case null, default -> entry.getValue();
    };
  }

  private static String key(JsonNode key) {
    return key.isString() ? key.stringValue() : key.toString();
  }

  private static Stream<String> namesWithin(SchemaNode node) {
    return node instanceof SchemaNode.GroupNode group
        ? group.children().stream()
            .flatMap(child -> Stream.concat(Stream.of(child.name()), namesWithin(child)))
        : Stream.empty();
  }

  private static Sign sign(SchemaNode node) {
    return switch (node) {
      case SchemaNode.PrimitiveNode leaf ->
          leaf.logicalType() instanceof LogicalType.IntType type && !type.isSigned()
              ? Sign.UNSIGNED
              : Sign.SIGNED;
      case SchemaNode.GroupNode group ->
          group.children().stream()
              .map(ParquetTable::sign)
              .reduce((one, other) -> one == other ? one : Sign.MIXED)
              .orElse(Sign.SIGNED);
    };
  }

  private static InvalidInputException unreadable(Exception cause) {
    if (Throwables.getRootCause(cause) instanceof LinkageError) {
      NativeLibraries.requireUsableFolder();
    }
    return new InvalidInputException(
        "the file cannot be read as Parquet: " + Throwables.getRootCause(cause).getMessage());
  }
}
