package format

// The formats that this release can write. They differ by one in a release that introduces a format.
const (
	Oldest Number = 9
	Newest Number = 10
)
