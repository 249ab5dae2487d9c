/**
 * Where items are read: searches and get-by-id at the cut, staging's acknowledged rows, explain,
 * and the feed.
 *
 * <p>The gateway keeps no reader's place, so any node can take the next request. Replies are
 * rendered on the request's event loop, and large pages of hits on a query thread.
 */
package io.freshet.server.routes.read;
