/** A client of {@code lemark gateway} that verifies every receipt. */
package lemark.gateway;
