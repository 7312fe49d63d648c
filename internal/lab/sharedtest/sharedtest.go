// Package sharedtest finds the public test files, which live in ../shared beside the repository.
package sharedtest

import (
	"os"
	"path/filepath"
	"testing"
)

// Path returns the path of a shared file. Without the file it skips the test, or fails it in CI.
func Path(t testing.TB, name string) string {
	t.Helper()
	path := filepath.Join(moduleRoot(t), "..", "shared", name)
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

// moduleRoot starts from the test's working directory, because a build with -trimpath does not know where its source is.
func moduleRoot(t testing.TB) string {
	t.Helper()
	dir, err := os.Getwd()
	if err != nil {
		t.Fatal(err)
	}
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	t.Fatal("the test runs outside the repository")
	return ""
}
