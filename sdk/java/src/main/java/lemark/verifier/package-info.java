/** Verifies receipts and configuration histories offline. It uses only the JDK. */
package lemark.verifier;
