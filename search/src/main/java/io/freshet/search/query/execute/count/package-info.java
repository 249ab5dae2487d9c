/** Counts matches, facets and words. */
package io.freshet.search.query.execute.count;
