// Package sharedtest finds the public test files, which live in ../shared beside the repository.
package sharedtest

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// Path returns the path of a shared file. Without the file it skips the test, or fails it in CI.
func Path(t testing.TB, name string) string {
	t.Helper()
	_, here, _, _ := runtime.Caller(0)
	path := filepath.Join(filepath.Dir(here), "..", "..", "..", "shared", name)
	if _, err := os.Stat(path); err != nil {
		if os.Getenv("SPLICED_REQUIRE_SHARED") != "" {
			t.Fatal(err)
		}
		t.Skipf("skipped: ../shared/%s is not beside the repository", name)
	}
	return path
}

// Read returns the contents of a shared file.
func Read(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(Path(t, name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}
