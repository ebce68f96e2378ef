package cells

// MissingColumnError is an error whose cause is that the records lack Column, or if that is empty, that there is no record.
// A device reports it in its status.
type MissingColumnError struct {
	Column string
	Err    error
}

func (e *MissingColumnError) Error() string { return e.Err.Error() }
func (e *MissingColumnError) Unwrap() error { return e.Err }
