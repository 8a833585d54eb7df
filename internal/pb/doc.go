// Package pb holds the Go code generated from the schemas in proto/.
package pb

//go:generate sh -c "cd ../.. && go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate"
