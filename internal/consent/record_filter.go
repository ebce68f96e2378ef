package consent

// RecordFilter marks a participant whose records this module's own code reduces to the signed rows and columns.
// No other module can name the type.
type RecordFilter struct{}
