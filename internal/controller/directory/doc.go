// Package directory holds the newest report of each range, and sends requests to all ranges of a span.
package directory
