/** {@code freshet demo}: a local cluster with Quillmarket's data and live traffic. */
package io.freshet.testbed.demo;
