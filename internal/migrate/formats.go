package migrate

// laterFormats lists the formats after 7, in order. Each is described in a file of its own.
var laterFormats = []laterFormat{}
