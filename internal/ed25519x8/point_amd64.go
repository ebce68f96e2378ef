package ed25519x8

// point is one curve point per lane in extended coordinates. The formulas are
// those of RFC 8032, section 5.1.4, which have no exceptional inputs.
type point struct{ x, y, z, t element }

// addend is a point prepared for addition.
type addend struct{ yPlusX, yMinusX, twiceZ, twiceDT element }

// multiples holds 0 to 15 times a point.
type multiples [16]addend

// arithmetic holds the temporaries of point operations. On the stack they would not be aligned.
type arithmetic struct {
	a, b, c, d, e, f, g, h element
	multiple               point
	selected               addend
	u, v, product, root    elementPair
	scratch                [2]elementPair
}

func (p *point) setIdentity() { p.x, p.y, p.z, p.t = *zero, *one, *one, *zero }

// isIdentity is false for coordinates that are all 0, which are no point.
func (p *point) isIdentity(lane int) bool {
	z := p.z.getLane(lane)
	return p.x.getLane(lane) == limbs{} && p.y.getLane(lane) == z && z != limbs{}
}

func (q *addend) setPoint(p *point) {
	addElements(&q.yPlusX, &p.y, &p.x)
	subtractElements(&q.yMinusX, &p.y, &p.x)
	addElements(&q.twiceZ, &p.z, &p.z)
	multiplyElements(&q.twiceDT, &p.t, twiceCurveD)
}

func (w *arithmetic) addPoint(p *point, q *addend) {
	subtractElements(&w.a, &p.y, &p.x)
	addElements(&w.b, &p.y, &p.x)
	multiplyElements(&w.c, &p.t, &q.twiceDT)
	multiplyElements(&w.d, &p.z, &q.twiceZ)
	multiplyElements(&w.a, &w.a, &q.yMinusX)
	multiplyElements(&w.b, &w.b, &q.yPlusX)
	subtractElements(&w.f, &w.d, &w.c)
	addElements(&w.g, &w.d, &w.c)
	subtractElements(&w.e, &w.b, &w.a)
	addElements(&w.h, &w.b, &w.a)
	w.finishPoint(p)
	multiplyElements(&p.t, &w.e, &w.h)
}

// doublePoint multiplies p by 2^count.
func (w *arithmetic) doublePoint(p *point, count int) {
	for range count {
		addElements(&w.e, &p.x, &p.y)
		multiplyElements(&w.a, &p.x, &p.x)
		multiplyElements(&w.b, &p.y, &p.y)
		multiplyElements(&w.c, &p.z, &p.z)
		multiplyElements(&w.e, &w.e, &w.e)
		addElements(&w.h, &w.a, &w.b)
		subtractElements(&w.g, &w.a, &w.b)
		addElements(&w.c, &w.c, &w.c)
		subtractElements(&w.e, &w.h, &w.e)
		addElements(&w.f, &w.c, &w.g)
		w.finishPoint(p)
	}
	multiplyElements(&p.t, &w.e, &w.h)
}

// finishPoint leaves out t, which doubling does not read.
func (w *arithmetic) finishPoint(p *point) {
	multiplyElements(&p.y, &w.g, &w.h)
	multiplyElements(&p.x, &w.e, &w.f)
	multiplyElements(&p.z, &w.f, &w.g)
}

func (w *arithmetic) computeMultiples(table *multiples, p *point) {
	w.multiple.setIdentity()
	table[0].setPoint(&w.multiple)
	table[1].setPoint(p)
	w.multiple = *p
	for i := 2; i < len(table); i++ {
		w.addPoint(&w.multiple, &table[1])
		table[i].setPoint(&w.multiple)
	}
}

// selectLanes sets lane i of out to lane i of entries[i].
//
//go:noescape
func selectLanes(out *addend, entries *[LaneCount]*addend)

// addMultiple adds to each lane the multiple that one hexadecimal digit of its little-endian scalar selects.
func (w *arithmetic) addMultiple(p *point, table *multiples, scalars *[LaneCount][32]byte, digitIndex int) {
	var entries [LaneCount]*addend
	for lane := range LaneCount {
		entries[lane] = &table[scalars[lane][digitIndex/2]>>(digitIndex%2*4)&15]
	}
	selectLanes(&w.selected, &entries)
	w.addPoint(p, &w.selected)
}

// decodeNegated sets points to the negations of the encoded ones (RFC 8032,
// section 5.1.3). It clears accepted for a lane with an encoding that is not
// canonical or not on the curve, or that has x = 0.
func (w *arithmetic) decodeNegated(points *[2]point, encodings *[2][LaneCount][32]byte, accepted *[LaneCount]bool) {
	// x^2 = u/v, and a root of u/v or of -u/v is u * (uv)^((p-5)/8).
	for i := range points {
		p := &points[i]
		for lane := range LaneCount {
			y := parseLimbs(&encodings[i][lane])
			p.y.setLane(lane, y)
			accepted[lane] = accepted[lane] && p.y.getLane(lane) == y
		}
		multiplyElements(&w.a, &p.y, &p.y)
		subtractElements(&w.u[i], &w.a, one)
		multiplyElements(&w.a, &w.a, curveD)
		addElements(&w.v[i], &w.a, one)
		multiplyElements(&w.product[i], &w.u[i], &w.v[i])
	}
	w.root.raiseForSquareRoot(&w.product, &w.scratch)
	for i := range points {
		p := &points[i]
		multiplyElements(&p.x, &w.root[i], &w.u[i])
		multiplyElements(&w.b, &p.x, sqrtMinusOne)
		multiplyElements(&w.a, &p.x, &p.x)
		multiplyElements(&w.a, &w.a, &w.v[i])
		subtractElements(&w.c, zero, &w.a)
		for lane := range LaneCount {
			switch w.u[i].getLane(lane) {
			case w.a.getLane(lane):
			case w.c.getLane(lane):
				p.x.copyLane(lane, &w.b)
			default:
				accepted[lane] = false
			}
		}
		subtractElements(&w.b, zero, &p.x)
		for lane := range LaneCount {
			x := p.x.getLane(lane)
			accepted[lane] = accepted[lane] && x != limbs{}
			if byte(x[0]&1) == encodings[i][lane][31]>>7 {
				p.x.copyLane(lane, &w.b)
			}
		}
		p.z = *one
		multiplyElements(&p.t, &p.x, &p.y)
	}
}
