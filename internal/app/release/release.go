// Package release names the release that a program belongs to.
package release

import "runtime/debug"

// Number is the newest heading of CHANGELOG.md.
const Number = "0.7.0"

// Version is Number, followed by the commit that the program was built from if the build recorded it.
func Version() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				return Number + "+" + setting.Value[:min(8, len(setting.Value))]
			}
		}
	}
	return Number
}
