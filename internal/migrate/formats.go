package migrate

// laterFormats lists the formats after 7, in order.
var laterFormats = []laterFormat{format8}

// format8 only adds fields, tables and messages, so it converts nothing.
var format8 = laterFormat{number: 8}
