package admission

import "context"

// Reservations charges one transfer to several budgets in order, such as its caller's and then a shared one.
// Its methods are those of Reservation. After a failure the earlier budgets stay charged, until Release.
type Reservations []*Reservation

// Grow is Reservation.Grow.
func (s Reservations) Grow(ctx context.Context, byteCount int64) (err error) {
	s.applyUntilFalse(func(r *Reservation) bool {
		err = r.Grow(ctx, byteCount)
		return err == nil
	})
	return err
}

// TryGrow is Reservation.TryGrow.
func (s Reservations) TryGrow(byteCount int64) bool {
	return s.applyUntilFalse(func(r *Reservation) bool { return r.TryGrow(byteCount) })
}

// TryShrink is Reservation.TryShrink.
func (s Reservations) TryShrink(byteCount int64) bool {
	return s.applyUntilFalse(func(r *Reservation) bool { return r.TryShrink(byteCount) })
}

// Release is Reservation.Release.
func (s Reservations) Release() {
	for _, r := range s {
		r.Release()
	}
}

func (s Reservations) applyUntilFalse(apply func(*Reservation) bool) bool {
	for _, r := range s {
		if !apply(r) {
			return false
		}
	}
	return true
}
