/** Reads rows and children from their tables, in results of a bounded size. */
package io.freshet.sources.postgres.query;
