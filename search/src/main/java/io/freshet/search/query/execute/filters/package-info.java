/** Turns filters and query trees into conditions, and tests single records against them. */
package io.freshet.search.query.execute.filters;
