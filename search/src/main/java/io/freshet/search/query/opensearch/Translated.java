package io.freshet.search.query.opensearch;

import io.freshet.search.query.request.Input;
import java.util.Optional;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** A finished node, as a leaf of what Lucene's parsers make of a query string. */
final class Translated extends org.apache.lucene.search.Query {
  final ObjectNode node;

  Translated(ObjectNode node) {
    this.node = node;
  }

  /**
   * @param minimumShouldMatch holds for the outermost clauses
   */
  static ObjectNode toNode(
      org.apache.lucene.search.Query parsed, Optional<Input> minimumShouldMatch) {
    return switch (parsed) {
      case Translated leaf -> leaf.node;
      case BoostQuery boosted ->
          Nodes.weighted(toNode(boosted.getQuery(), Optional.empty()), boosted.getBoost());
      case MatchAllDocsQuery _ -> Nodes.all();
      case BooleanQuery clauses when !clauses.clauses().isEmpty() -> {
        Nodes.Bool bool = new Nodes.Bool();
        for (BooleanClause clause : clauses) {
          (clause.isProhibited() ? bool.mustNot : clause.isRequired() ? bool.must : bool.should)
              .add(toNode(clause.query(), Optional.empty()));
        }
        if (bool.must.isEmpty() && bool.should.isEmpty()) {
          bool.must.add(Nodes.all());
        }
        yield bool.build(minimumShouldMatch);
      }
      default -> Nodes.none();
    };
  }

  @Override
  public String toString(String field) {
    return node.toString();
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Translated that && node.equals(that.node);
  }

  @Override
  public int hashCode() {
    return node.hashCode();
  }
}
