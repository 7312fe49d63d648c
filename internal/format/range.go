package format

// The formats that this release can write. They differ by one in a release that introduces a format.
const (
	Oldest Number = 7
	Newest Number = 8
)
