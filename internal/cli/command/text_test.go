package command

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func containsControlCharacter(text string) bool {
	return strings.ContainsFunc(text, func(character rune) bool { return character != '\n' && unicode.In(character, unicode.Cc, unicode.Cf) })
}

func TestUserTextIsInertAndSurvivesJSON(t *testing.T) {
	characters := rapid.OneOf(rapid.Rune(), rapid.RuneFrom([]rune("\x1b\a\r\n\t\x7f\u009b\u202e\"\\\U000e0001")))
	rapid.Check(t, func(t *rapid.T) {
		text := UserText(rapid.StringOf(characters).Draw(t, "text"))
		require.False(t, containsControlCharacter(text.String()))
		require.NotContains(t, text.String(), "\n")

		var quoted, encoded bytes.Buffer
		text.PrintQuoted(&quoted)
		require.False(t, containsControlCharacter(quoted.String()))
		for line := range strings.Lines(quoted.String()) {
			require.True(t, strings.HasPrefix(line, "  | "))
		}

		require.NoError(t, PrintJSON(&encoded, text))
		require.False(t, containsControlCharacter(encoded.String()))
		var decoded string
		require.NoError(t, json.Unmarshal(encoded.Bytes(), &decoded))
		require.Equal(t, string(text), decoded)
	})
	require.Equal(t, `Vũ Lan\x1b[2J`, UserText("Vũ Lan\x1b[2J").String())
}

func TestFormatMoneyUsesTheCurrencyScale(t *testing.T) {
	require.Equal(t, "0.05 USD", FormatMoney(5, "USD"))
	require.Equal(t, "12.50 EUR", FormatMoney(1250, "EUR"))
	require.Equal(t, "1250 VND", FormatMoney(1250, "VND"))
	require.Equal(t, "1.250 KWD", FormatMoney(1250, "KWD"))
	require.Equal(t, "12.50 IDR", FormatMoney(1250, "IDR"))
	require.Equal(t, "7 minor units of ZZZ", FormatMoney(7, "ZZZ"))
}

func TestParseTimeAcceptsDatesAndDurations(t *testing.T) {
	now := time.Date(2030, time.January, 1, 6, 0, 0, 0, time.UTC)
	for value, expected := range map[string]string{
		"2031-02-03": "2031-02-03T00:00:00Z", "2031-02-03T07:00:00+07:00": "2031-02-03T00:00:00Z",
		"31d": "2030-02-01T06:00:00Z", "90m": "2030-01-01T07:30:00Z",
	} {
		parsed, err := ParseTime("expires", value, now)
		require.NoError(t, err)
		require.Equal(t, expected, FormatTime(parsed.UnixMilli()))
	}
	for _, value := range []string{"", "30", "1.5d", "tomorrow", "2031-13-01"} {
		_, err := ParseTime("expires", value, now)
		require.ErrorContains(t, err, "--expires is")
	}
}
