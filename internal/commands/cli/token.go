package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/token"
)

const tokensPath = "/api/v1/tokens"

func newTokenCommand() *cobra.Command {
	command := newGroupCommand("token", "Create, list and revoke bearer tokens", `  tombline token create --name privacy-office --scopes erase,query --lifetime 90d
  tombline token list`)
	options := addClientFlags(command)
	command.AddCommand(newTokenCreateCommand(options), newTokenListCommand(options), newTokenRevokeCommand(options))
	return command
}

type tokenCreateFlags struct {
	name, secretFile, outputFile string
	scopes                       []string
	lifetime                     time.Duration
}

func newTokenCreateCommand(options *clientOptions) *cobra.Command {
	var flags tokenCreateFlags
	command := &cobra.Command{
		Use:   "create --name NAME --scopes SCOPE[,SCOPE...]",
		Short: "Create a token and print it",
		Long: `Create a token and print it. It is shown only once.

The cluster creates it for a caller with the scope admin, and records it for "token list" and the audit log.
With --secret-file it is signed locally instead: that needs no running node, and nothing is recorded.`,
		Example: "  tombline token create --name gateway --scopes ingest --output gateway.token",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var created token.Created
			create := func() (_ string, err error) {
				created, err = createToken(command.Context(), options, flags)
				return created.Token, err
			}
			var err error
			if flags.outputFile == "" {
				_, err = create()
			} else {
				err = writeTokenFile(flags.outputFile, create)
				created.Token = ""
			}
			switch {
			case err != nil:
				return err
			case options.json:
				return printJSON(command.OutOrStdout(), created)
			}
			fmt.Fprintf(command.ErrOrStderr(), "Created token %s with scopes %s.\n", created.ID, token.FormatScopes(created.Scopes))
			if created.Token != "" {
				_, err = fmt.Fprintln(command.OutOrStdout(), created.Token)
			}
			return err
		},
	}
	command.Flags().StringVar(&flags.name, "name", "", "name of the holder, as the audit log shows it")
	command.Flags().StringSliceVar(&flags.scopes, "scopes", nil, "one or more of "+token.FormatScopes(api.AllScopes))
	command.Flags().Var((*durationFlag)(&flags.lifetime), "lifetime", "time until the token expires, such as 90d (default: unlimited)")
	command.Flags().StringVar(&flags.secretFile, "secret-file", "", "sign locally with this cluster secret")
	command.Flags().StringVarP(&flags.outputFile, "output", "o", "", "write the token to this new file, with mode 0600, instead of printing it")
	completeFlag(command, "scopes", api.AllScopes...)
	cobra.CheckErr(command.MarkFlagRequired("name"))
	cobra.CheckErr(command.MarkFlagRequired("scopes"))
	return command
}

func createToken(ctx context.Context, options *clientOptions, flags tokenCreateFlags) (created token.Created, err error) {
	request := token.CreateRequest{Name: flags.name, Lifetime: flags.lifetime.String()}
	for _, scope := range flags.scopes {
		request.Scopes = append(request.Scopes, api.Scope(scope))
	}
	if created.Claims, err = token.NewClaims(request.Name, request.Scopes, time.Now(), flags.lifetime); err != nil {
		return created, newUsageError("%w", err)
	}
	if flags.secretFile != "" {
		secret, err := security.LoadSecret(flags.secretFile)
		if err != nil {
			return created, newUsageError("%w", err)
		}
		created.Token = token.NewSigner(secret).Sign(created.Claims)
		return created, nil
	}
	apiClient, err := options.newClient()
	if err == nil {
		err = apiClient.DoJSON(ctx, http.MethodPost, tokensPath, request, &created)
	}
	return created, err
}

// writeTokenFile creates the file at path before it calls create, so that no
// token is issued that cannot be saved.
func writeTokenFile(path string, create func() (string, error)) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create token file: %w", err)
	}
	text, err := create()
	if err == nil {
		_, err = fmt.Fprintln(file, text)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func newTokenListCommand(options *clientOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the tokens that the cluster created or revoked",
		Example: `  tombline token list --json`,
		Args:    cobra.NoArgs,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, _ []string) error {
			var list struct {
				Tokens []token.Info `json:"tokens"`
			}
			if err := apiClient.DoJSON(command.Context(), http.MethodGet, tokensPath, nil, &list); err != nil {
				return err
			}
			if options.json {
				return printJSON(command.OutOrStdout(), list)
			}
			now := time.Now()
			output := newTable(command.OutOrStdout(), "ID", "NAME", "STATE", "SCOPES", "CREATED", "EXPIRES", "REVOKED")
			for _, info := range list.Tokens {
				output.addRow(info.ID, info.Name, info.State, token.FormatScopes(info.Scopes),
					formatRelativeTime(info.CreatedAt, now), formatRelativeTime(info.ExpiresAt, now), formatRelativeTime(info.RevokedAt, now))
			}
			return output.flush()
		}),
	}
}

func newTokenRevokeCommand(options *clientOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke ID|FILE",
		Short: "Revoke a token, given its ID or a file that holds it",
		Example: `  tombline token revoke gateway.token
  tombline token revoke 5f1c09e2a7b3d846`,
		Args: requireArguments,
		RunE: options.withClient(func(command *cobra.Command, apiClient *client.Client, arguments []string) error {
			id, err := findTokenID(arguments[0])
			if err != nil {
				return err
			}
			var info token.Info
			if err := apiClient.DoJSON(command.Context(), http.MethodDelete, tokensPath+"/"+id.String(), nil, &info); err != nil {
				return err
			}
			if options.json {
				return printJSON(command.OutOrStdout(), info)
			}
			if info.Name == "" {
				fmt.Fprintln(command.ErrOrStderr(), "The cluster did not create a token with this ID: it was signed with --secret-file, or the ID is mistyped.")
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Revoked token %s. Every node that reaches the controllers refuses it within 10s.\n", id)
			return err
		}),
	}
}

func findTokenID(argument string) (id token.ID, err error) {
	if id.UnmarshalText([]byte(argument)) == nil {
		return id, nil
	}
	// The errors omit argument, which may be a pasted token.
	text, err := client.ReadTokenFile(argument)
	if err != nil {
		return 0, newUsageError("the argument is neither a token ID of 16 hexadecimal digits nor a readable file")
	}
	claims, err := token.ReadUnverifiedClaims(text)
	if err != nil {
		return 0, newUsageError("%w", err)
	}
	return claims.ID, nil
}
