/** What a server's catalog says of a source's tables, columns and publication. */
package io.freshet.sources.postgres.catalog;
