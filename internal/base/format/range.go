package format

// The formats that this release can write. They differ by one in a release that introduces a format.
const (
	Oldest Number = 8
	Newest Number = 9
)
