/** Reads the records of a page's hits, and highlights them. */
package io.freshet.search.query.execute.fetch;
