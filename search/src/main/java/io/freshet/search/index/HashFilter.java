package io.freshet.search.index;

/** Items whose id's unsigned hash is below a limit. */
final class HashFilter extends ItemFilter {
  private final long limit;

  HashFilter(long limit) {
    this.limit = limit;
  }

  @Override
  ColumnTest test(ColumnarView view) {
    return new ColumnTest.Below(view.hashColumn(), limit);
  }
}
