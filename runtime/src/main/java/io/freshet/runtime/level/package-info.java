/**
 * Levels, by which two releases run in one cluster. A level names every format and message at once.
 *
 * <p>A node reads all levels of its release, and writes only its cluster's. It tells a peer of a
 * higher level before it sends anything else, and the peer marks its folder before it reads on. So
 * no folder holds anything that is newer than its mark. See docs/formats.md.
 */
package io.freshet.runtime.level;
