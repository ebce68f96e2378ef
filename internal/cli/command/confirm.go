package command

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

const yesFlag = "yes"

func AddYesFlag(cmd *cobra.Command) {
	cmd.Flags().BoolP(yesFlag, "y", false, "do not ask for confirmation")
}

// ConfirmAction returns nil if --yes is set or the user answers question with yes.
func ConfirmAction(cmd *cobra.Command, question string) error {
	if GetFlag(cmd, yesFlag) == "true" {
		return nil
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "%s [y/N] ", question)
	// A read from a terminal cannot be canceled, so it must not block the exit on SIGINT.
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		answers <- answer
	}()
	select {
	case <-cmd.Context().Done():
	case answer := <-answers:
		if word := strings.ToLower(strings.TrimSpace(answer)); word == "y" || word == "yes" {
			return nil
		}
	}
	return errors.New("not confirmed, so nothing changed: answer y, or pass --yes")
}

// PrintPreview prints what a confirmation is about, beside the prompt on standard error.
func PrintPreview(cmd *cobra.Command, printText func(io.Writer)) {
	table := tabwriter.NewWriter(cmd.ErrOrStderr(), 0, 0, 2, ' ', 0)
	printText(table)
	_ = table.Flush()
}
