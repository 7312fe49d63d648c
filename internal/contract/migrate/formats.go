package migrate

// laterFormats lists the formats after 7, in order.
var laterFormats = []laterFormat{format8, format9, format10}

// format8 only adds fields, tables and messages, so it converts nothing.
var format8 = laterFormat{number: 8}

// format9 only adds, too.
var format9 = laterFormat{number: 9}

// format10 has the features that package format lists.
var format10 = laterFormat{number: 10}
