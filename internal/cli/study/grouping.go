package study

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func addGroupingFlag(cmd *cobra.Command, text *string) {
	cmd.Flags().StringVar(text, "by", "",
		"report each group of a signed `COLUMN`: NAME=CATEGORY,..., NAME<CUT,... for a number, or NAME for all categories of a built-in model")
}

// parseGrouping returns nil for an empty text.
func parseGrouping(text string, spec *train.Spec) (*query.Grouping, error) {
	name, cuts, hasCuts := strings.Cut(text, "<")
	if text == "" {
		return nil, nil
	}
	if !hasCuts || strings.Contains(name, "=") {
		column, err := parseColumn("--by", text, spec)
		if err == nil && len(column.Categories) == 0 {
			err = fmt.Errorf("--by is %q, but a number needs cut points, as in '%s<50,70'", text, column.Name)
		}
		return &query.Grouping{Name: column.Name, Categories: column.Categories}, err
	}
	points, err := command.ParseValues(strings.Split(cuts, ","), func(cut string) (float64, error) {
		point, isNumber := protocol.ParseCellNumber(cut)
		if !isNumber {
			return 0, fmt.Errorf("--by has the cut point %q, expected a number", cut)
		}
		return point, nil
	})
	if err == nil && spec != nil {
		if _, err = parseColumn("--by", name, spec); err == nil {
			err = spec.CheckNumericColumn(cells.CleanText(name))
		}
	}
	return &query.Grouping{Name: cells.CleanText(name), CutPoints: points}, err
}
