/** A source's settings and connections, and the state that the readers of one session share. */
package io.freshet.sources.postgres.session;
