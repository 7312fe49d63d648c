// Package nextrelease builds the programs of releases that do not exist yet, to test rolling upgrades against. It changes
// the source through the compiler's -overlay, as docs/internals/storage.md tells a contributor to: some types get a new encoding that
// this release cannot read, and package migrate gets their conversions. The product has none of this.
package nextrelease

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"harborlane.example/spliced/internal/base/format"
)

// Release is a future release.
type Release string

const (
	// Next introduces a format, and can still write the present one.
	Next Release = "next"
	// Later knows only Next's format, so it fails on any row that the migration has missed.
	Later Release = "later"
)

// edit replaces the first old that follows anchor, in whichever file of a package has anchor.
type edit struct{ pkg, anchor, old, new string }

// tagged has a flat type begin with the tag that testdata/next.go looks for.
func tagged(pkg, typeName string) edit {
	return edit{pkg, "*" + typeName + ") Walk(w *codec.Walker)", "{", "{\n\tw.Array([]byte(\"\\xffnext\\xff\"))"}
}

func renumbered(pkg, typeName string) edit {
	return edit{pkg, "type " + typeName + " struct {", `cbor:"1,`, `cbor:"1000,`}
}

// edits cover what every payment stores and sends, the row of a channel that may be evicted, an event, and a packet between machines.
func (r Release) edits() []edit {
	oldest := map[Release]format.Number{Next: format.Newest, Later: format.Newest + 1}[r]
	return []edit{
		{"base/format", "Oldest Number =", fmt.Sprint(format.Oldest), fmt.Sprint(oldest)},
		{"base/format", "Newest Number =", fmt.Sprint(format.Newest), fmt.Sprint(format.Newest + 1)},
		{"app/release", "const Number =", "\"\n", "-" + string(r) + "\"\n"},
		{"contract/migrate", "var laterFormats =", "}", ", nextFormat}"},
		tagged("protocol/channel/commitments", "addRecord"),
		tagged("protocol/channel/commitments", "addReader"),
		tagged("protocol/channel/commitments", "sigsRecord"),
		tagged("protocol/htlcswitch", "forwardStub"),
		tagged("protocol/switchkit", "Resolution"),
		{"groupkit/mail", "*counters) Walk(", "&c.Oldest)\n\tcodec.Number(w, &c.Expected)", "&c.Expected)\n\tcodec.Number(w, &c.Oldest)"},
		tagged("groupkit/mail", "counters"),
		renumbered("protocol/channel", "slowState"),
		renumbered("contract/op", "Deposit"),
		renumbered("cluster/replica", "report"),
	}
}

// Build builds a command of the release, such as "spliced", in dir. It returns the program's path. It must run within the module.
func (r Release) Build(ctx context.Context, command, dir string) (string, error) {
	module, err := exec.CommandContext(ctx, "go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	files, err := r.sources(filepath.Join(root, "internal"))
	if err != nil {
		return "", err
	}
	scratch, err := os.MkdirTemp("", "spliced-overlay-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(scratch)
	overlay, err := files.writeOverlay(scratch)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, command+"-"+string(r))
	if output, err := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-overlay", overlay, "-o", program, filepath.Join(root, "cmd", command)).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building the %s release: %w\n%s", r, err, output)
	}
	return program, nil
}

// sources has the text of each changed file, by its path.
type sources map[string]string

func (r Release) sources(internal string) (sources, error) {
	conversions, err := os.ReadFile(filepath.Join(internal, "lab/nextrelease/testdata/next.go"))
	if err != nil {
		return nil, err
	}
	files := sources{filepath.Join(internal, "contract/migrate/next.go"): string(conversions)}
	for _, e := range r.edits() {
		if err := files.apply(filepath.Join(internal, e.pkg), e); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func (s sources) apply(dir string, e edit) error {
	paths, err := filepath.Glob(filepath.Join(dir, "*.go"))
	if err != nil {
		return err
	}
	for _, path := range paths {
		text, edited := s[path]
		if !edited {
			data, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			text = string(data)
		}
		if before, after, _ := strings.Cut(text, e.anchor); strings.Contains(after, e.old) && !strings.HasSuffix(path, "_test.go") {
			s[path] = before + e.anchor + strings.Replace(after, e.old, e.new, 1)
			return nil
		}
	}
	return fmt.Errorf("package %s no longer has %q after %q; update package nextrelease", e.pkg, e.old, e.anchor)
}

func (s sources) writeOverlay(dir string) (path string, err error) {
	replace := map[string]string{}
	for original, text := range s {
		replace[original] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[original], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}
