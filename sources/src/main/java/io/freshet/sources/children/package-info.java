/**
 * What the connectors share for child tables. A child's own row in staging says which item it
 * belongs to, since a log's delete may name only the child. Every method blocks, and any thread may
 * call.
 */
package io.freshet.sources.children;
