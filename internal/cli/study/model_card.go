package study

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// CardRecord is the content of a model card.
type CardRecord struct {
	Study StudyRecord `json:"study"`
	Model ModelRecord `json:"model"`
	// TrainedVersion is the earliest that has the tensors of Model, which a query and a rollback copy.
	TrainedVersion uint64 `json:"trained_version"`
	// Training is nil unless the model is built in.
	Training *trainingRecord `json:"training"`
	// Terms are all that have been in effect, oldest first. A result may be later than Model.
	Terms []display.TermsRecord `json:"terms"`
	// Privacy is that of Terms with the largest budget.
	Privacy *display.PrivacyRecord `json:"privacy"`
	// Results are those of the queries on the tensors of Model, and OtherResults all others of the study.
	Results      []ResultRecord `json:"results"`
	OtherResults []ResultRecord `json:"other_results"`
	Receipt      string         `json:"receipt"`
}

type trainingRecord struct {
	Task         command.UserText `json:"task"`
	Architecture command.UserText `json:"architecture"`
	LearningRate float32          `json:"learning_rate"`
	BatchSize    int              `json:"batch_size"`
	EpochCount   int              `json:"epochs"`
	HoldoutShare float64          `json:"holdout"`
}

func newModelCardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "card STUDY",
		Short: "Save a version's terms, privacy, settings, results and receipt as Markdown",
		Long: `Save a model card: a version's terms, privacy guarantee, settings, results and receipt, as Markdown.
It is meant for publication, so it needs the researcher's credential, which cannot read who contributed.
With --json, it prints the same content, and saves a file only with --output.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error { return saveCard(cmd, arguments[0]) },
	}
	addVersionFlag(cmd)
	command.AddOutputFlags(cmd, "STUDY-vVERSION.md")
	return cmd
}

func saveCard(cmd *cobra.Command, nameOrID string) error {
	if isModelPath(nameOrID) {
		return fmt.Errorf("%s is a file, expected a study: a card needs the terms and the receipt of a published version", nameOrID)
	}
	verifier, err := display.LoadVerifier(cmd)
	if err != nil {
		return err
	}
	if err := requireResearcherCredential(cmd); err != nil {
		return err
	}
	card, err := command.FetchWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) (*CardRecord, error) {
		return fetchCard(ctx, exchange, nameOrID, getVersionNumber(cmd))
	})
	if err != nil {
		return err
	}
	if err := card.verifyReceipt(verifier); err != nil {
		return fmt.Errorf("the ledger sent an invalid receipt: %w", err)
	}
	var path command.UserText
	if !command.IsJSONRequested(cmd) || cmd.Flags().Changed("output") {
		if path, err = command.SaveText(cmd, fmt.Sprintf("%s-v%d.md", card.Study.Name, card.Model.Version), card.formatMarkdown()); err != nil {
			return err
		}
	}
	return command.PrintResult(cmd, card, func(writer io.Writer) {
		fmt.Fprintf(writer, "File:\t%s\nVersion:\t%d\nEpsilon:\t%s\nResults:\t%d of this model, %d others\n",
			path, card.Model.Version, card.Privacy.FormatBudget(), len(card.Results), len(card.OtherResults))
	})
}

// requireResearcherCredential keeps manifests and withheld counts, which other roles receive, off a card.
func requireResearcherCredential(cmd *cobra.Command) error {
	path := command.GetFlag(cmd, command.CredentialFlag)
	if path == "" {
		return nil
	}
	_, identity, err := pki.LoadCredential(path)
	if err == nil && identity.Role != pki.RoleResearcher {
		err = fmt.Errorf("--credential has the role %s, expected %s: a card must not disclose what only other roles may read", identity.Role, pki.RoleResearcher)
	}
	return err
}

func fetchCard(ctx context.Context, exchange *client.Client, nameOrID string, number uint64) (*CardRecord, error) {
	model, file, err := downloadModel(ctx, exchange, nameOrID, number, false)
	if err != nil {
		return nil, err
	}
	model.Manifest = nil
	card := &CardRecord{Model: model, Results: []ResultRecord{}, OtherResults: []ResultRecord{}}
	study, err := exchange.GetStudy(ctx, model.StudyID)
	if err != nil {
		return nil, err
	}
	if card.Study, err = parseStudyRecord(study); err != nil {
		return nil, err
	}
	if card.Training, err = describeTraining(file); err != nil {
		return nil, err
	}
	if card.Receipt, err = exchange.GetVersionReceipt(ctx, model.StudyID, model.Version); err != nil {
		return nil, err
	}
	if err := card.fetchTerms(ctx, exchange); err != nil {
		return nil, err
	}
	return card, card.fetchResults(ctx, exchange)
}

func describeTraining(file []byte) (*trainingRecord, error) {
	metadata, err := tensor.ReadMetadata(file)
	if err != nil {
		return nil, err
	}
	spec, err := train.DecodeSpec(metadata)
	if errors.Is(err, train.ErrNoSpec) {
		return nil, nil //nolint:nilnil // A researcher's own model has no description.
	} else if err != nil {
		return nil, err
	}
	network, err := spec.Compile()
	if err != nil {
		return nil, err
	}
	var layers []string
	for _, step := range network.Program.Steps {
		layers = append(layers, fmt.Sprint(step.Type, " ", step.OutputShape))
	}
	return &trainingRecord{command.UserText(spec.DescribeTask()), command.JoinValues(layers), spec.LearningRate, spec.BatchSize, spec.EpochCount, spec.HoldoutShare}, nil
}

func (c *CardRecord) fetchTerms(ctx context.Context, exchange *client.Client) error {
	terms, err := exchange.ListTerms(ctx, c.Model.StudyID)
	if err != nil {
		return err
	}
	if c.Terms, err = command.ParseValues(terms, display.ParseTermsRecord); err != nil {
		return err
	}
	for _, record := range c.Terms {
		if record.Privacy != nil && (c.Privacy == nil || record.Privacy.Budget > c.Privacy.Budget) {
			c.Privacy = record.Privacy
		}
	}
	return nil
}

func (c *CardRecord) fetchResults(ctx context.Context, exchange *client.Client) error {
	results, err := listResultRecords(ctx, exchange, fmt.Sprint(c.Model.StudyID))
	if err != nil {
		return err
	}
	versions, err := exchange.ListVersions(ctx, c.Model.StudyID, 0)
	if err != nil {
		return err
	}
	trainedVersions := mapTrainedVersions(versions, results)
	c.TrainedVersion = trainedVersions[c.Model.Version]
	for _, result := range results {
		if trainedVersions[result.Version] == c.TrainedVersion {
			c.Results = append(c.Results, result)
		} else {
			c.OtherResults = append(c.OtherResults, result)
		}
	}
	return nil
}

// mapTrainedVersions returns CardRecord.TrainedVersion for each of versions, which are in order.
func mapTrainedVersions(versions []*fedfencev1.Version, results []ResultRecord) map[uint64]uint64 {
	trainedVersions, parent := map[uint64]uint64{}, uint64(0)
	for _, version := range versions {
		switch number := version.GetNumber(); {
		case version.SourceVersion != nil:
			parent = trainedVersions[version.GetSourceVersion()]
		case !slices.ContainsFunc(results, func(result ResultRecord) bool { return result.Version == number }):
			parent = number
		}
		trainedVersions[version.GetNumber()] = parent
	}
	return trainedVersions
}

func (c *CardRecord) verifyReceipt(verifier *audit.Verifier) error {
	receipt, err := verifier.OpenReceipt([]byte(c.Receipt))
	if err != nil {
		return err
	}
	proven := display.NewDocumentRecord("", &audit.Document{Checkpoint: receipt.Checkpoint, Receipt: receipt}).Receipt.Published
	if proven == nil || proven.StudyID != c.Model.StudyID || proven.ModelHash != c.Model.ModelHash {
		return fmt.Errorf("it does not prove the hash %s of version %d", c.Model.ModelHash, c.Model.Version)
	}
	return nil
}
