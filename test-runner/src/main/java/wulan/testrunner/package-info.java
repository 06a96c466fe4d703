/**
 * The program behind {@code bin/test}. Maven resolves the class paths; this package compiles the
 * sources that are stale and runs test classes in forked JVMs. Only {@link TestWorker} uses a
 * library, because the script starts the others with the JDK alone.
 */
package wulan.testrunner;
