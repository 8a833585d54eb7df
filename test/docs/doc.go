// Package docs checks the Markdown pages of the manual.
package docs
