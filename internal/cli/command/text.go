package command

import (
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// UserText is text that someone else wrote. Neither its printed nor its JSON
// form contains a character that a terminal would act on.
type UserText string

// String returns one line.
func (t UserText) String() string { return EscapeText(string(t), "") }

// MarshalJSON escapes what encoding/json leaves: DEL, C1 controls and bidirectional overrides.
func (t UserText) MarshalJSON() ([]byte, error) {
	out := []byte{'"'}
	for _, character := range t {
		switch {
		case character == '"' || character == '\\':
			out = append(out, '\\', byte(character))
		case character == '\n':
			out = append(out, `\n`...)
		case unicode.IsGraphic(character):
			out = append(out, string(character)...)
		default:
			for _, unit := range utf16.AppendRune(nil, character) {
				out = fmt.Appendf(out, `\u%04x`, unit)
			}
		}
	}
	return append(out, '"'), nil
}

// PrintQuoted marks every line, so that the text cannot pass for the command's own output.
func (t UserText) PrintQuoted(writer io.Writer) {
	for line := range strings.Lines(string(t)) {
		fmt.Fprintf(writer, "  | %s\n", UserText(strings.TrimRight(line, "\r\n")))
	}
}

// EscapeText replaces control and format characters, except those in allowed, with Go escapes.
func EscapeText(text, allowed string) string {
	var out strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) || strings.ContainsRune(allowed, character) {
			out.WriteRune(character)
		} else {
			out.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		}
	}
	return out.String()
}

func FormatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }

// FormatExactTime keeps the milliseconds.
func FormatExactTime(timeMs int64) string {
	return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano)
}

// ParseAbsoluteTime accepts a date, which means midnight UTC, or an RFC 3339 time.
func ParseAbsoluteTime(value string) (time.Time, bool) {
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if parsed, err := time.Parse(layout, value); err == nil {
			return parsed, true
		}
	}
	return time.Time{}, false
}

// ParseTime accepts an absolute time, or a duration from now such as 90d or 12h.
func ParseTime(flagName, value string, now time.Time) (time.Time, error) {
	if parsed, isAbsolute := ParseAbsoluteTime(value); isAbsolute {
		return parsed, nil
	}
	if digits, hasUnit := strings.CutSuffix(value, "d"); hasUnit {
		if dayCount, err := strconv.ParseUint(digits, 10, 16); err == nil {
			return now.AddDate(0, 0, int(dayCount)), nil
		}
	}
	if duration, err := time.ParseDuration(value); err == nil {
		return now.Add(duration), nil
	}
	return time.Time{}, fmt.Errorf("--%s is %q, expected a date (2030-01-31), an RFC 3339 time, or a duration (90d, 12h)", flagName, value)
}

// FormatMoney is protocol.FormatMoney for a terminal.
func FormatMoney(minorUnits uint64, code string) string {
	return fmt.Sprint(UserText(protocol.FormatMoney(minorUnits, code)))
}

// FormatEnum returns the name of a Protobuf enum value without its prefix, in lower case.
func FormatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}

func JoinValues[Text ~string](values []Text) UserText {
	return UserText(strings.Join(ConvertValues(values, func(value Text) string { return string(value) }), ", "))
}

// ConvertValues never returns nil, so that an empty list is [] in JSON.
func ConvertValues[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for i, value := range values {
		converted[i] = convert(value)
	}
	return converted
}

// ParseValues is convertValues for a conversion that can fail.
func ParseValues[From, To any](values []From, parse func(From) (To, error)) (parsed []To, err error) {
	parsed = make([]To, len(values))
	for i := 0; i < len(values) && err == nil; i++ {
		parsed[i], err = parse(values[i])
	}
	return parsed, err
}

// PrintSection prints a titled table with tab-separated columns.
func PrintSection[Row any](writer io.Writer, title, header string, rows []Row, formatRow func(Row) string) {
	if len(rows) == 0 {
		fmt.Fprintf(writer, "\n%s: none\n", title)
		return
	}
	fmt.Fprintf(writer, "\n%s:\n  %s\n", title, header)
	for _, row := range rows {
		fmt.Fprintf(writer, "  %s\n", formatRow(row))
	}
}

var plainArgumentPattern = regexp.MustCompile(`^[\w./-]+$`)

// QuoteArgument returns argument as one word of a POSIX shell command.
func QuoteArgument(argument string) string {
	if plainArgumentPattern.MatchString(argument) {
		return argument
	}
	return "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
}
