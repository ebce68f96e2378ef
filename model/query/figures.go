package query

import "fmt"

// figure has at most one of estimate and interval.
type figure struct {
	name     string
	estimate *Estimate
	interval *Interval
	isRatio  bool
	pValue   *float64
}

func (r *Report) listFigures() (figures []figure) {
	for _, estimate := range r.ListEstimates() {
		figures = append(figures, figure{name: estimate.Name, estimate: estimate.Estimate})
	}
	if r.Fit != nil {
		for _, coefficient := range r.Fit.Coefficients {
			name, interval := r.Fit.getShownInterval(coefficient)
			figures = append(figures, figure{name: name, interval: interval, isRatio: coefficient.Ratio != nil, pValue: coefficient.PValue})
		}
	}
	for _, curve := range r.Curves {
		prefix := ""
		if curve.Group != "" {
			prefix = curve.Group + ": "
		}
		for _, point := range curve.Points {
			figures = append(figures, figure{name: fmt.Sprintf("%ssurvival at %.9g", prefix, point.Time), interval: point.Survival})
		}
		for _, point := range curve.Points {
			figures = append(figures, figure{name: fmt.Sprintf("%sat risk in the interval to %.9g", prefix, point.Time), estimate: &point.AtRiskCount})
		}
		for _, point := range curve.Points {
			figures = append(figures, figure{name: fmt.Sprintf("%sevents in the interval to %.9g", prefix, point.Time), estimate: &point.EventCount})
		}
	}
	return figures
}

// ListRows returns the name and the formatted value of every figure: those of ListEstimates, and the confidence intervals.
func (r *Report) ListRows() (rows [][2]string) {
	const minPValue = 0.001
	for _, figure := range r.listFigures() {
		text := figure.estimate.String()
		if figure.interval != nil {
			text = figure.interval.String()
		}
		if figure.pValue != nil && *figure.pValue < minPValue {
			text += fmt.Sprintf(", p < %g", minPValue)
		} else if figure.pValue != nil {
			text += fmt.Sprintf(", p = %.2g", *figure.pValue)
		}
		rows = append(rows, [2]string{figure.name, text})
	}
	return rows
}
