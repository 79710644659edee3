// dyad-image: creates signing keys, and packs, signs and inspects firmware images.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "common/base/file.h"
#include "common/image/image.h"

namespace dyad::image {
namespace {

struct Arguments {
  std::string input_path;
  std::string output_path;
  std::string private_key_path;
  std::string describing_program_path;
  std::vector<std::string> trusted_key_paths;
  PackOptions pack_options;
};

StatusOr<std::string> read_description(const std::string& program_path) {
  // The shell gets the path as a variable, so it does not interpret the characters in it.
  const std::string prefix = program_path.starts_with('/') ? "" : "./";
  ::setenv("DYAD_PROGRAM", (prefix + program_path).c_str(), 1);
  FILE* output = ::popen("exec \"$DYAD_PROGRAM\" --describe", "r");
  if (output == nullptr) {
    return make_errno_error("cannot run " + program_path);
  }
  std::string description(max_prefix_bytes, '\0');
  description.resize(std::fread(description.data(), 1, description.size(), output));
  if (::pclose(output) != 0) {
    return make_input_error("`{} --describe` failed", program_path);
  }
  return description;
}

Status run_keygen(const Arguments& arguments) {
  if (::access(arguments.private_key_path.c_str(), F_OK) != 0) {
    RETURN_IF_ERROR(save_private_key(arguments.private_key_path, generate_private_key()));
  }
  ASSIGN_OR_RETURN(const PrivateKey key, load_private_key(arguments.private_key_path));
  if (load_private_key(arguments.output_path).ok()) {
    return make_input_error("--public-key {} would overwrite a private key", arguments.output_path);
  }
  return save_public_key(arguments.output_path, derive_public_key(key));
}

Status run_pack(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const PrivateKey key, load_private_key(arguments.private_key_path));
  ASSIGN_OR_RETURN(const std::string program, read_file(arguments.input_path, max_image_bytes));
  const std::string& describing_path = arguments.describing_program_path.empty()
                                           ? arguments.input_path
                                           : arguments.describing_program_path;
  ASSIGN_OR_RETURN(const std::string description, read_description(describing_path));
  ASSIGN_OR_RETURN(const std::string contents,
                   pack_image(description, program, key, arguments.pack_options));
  return write_file_atomically(arguments.output_path, contents, 0644);
}

Status run_sign(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const PrivateKey key, load_private_key(arguments.private_key_path));
  ASSIGN_OR_RETURN(const std::string contents, read_file(arguments.input_path, max_image_bytes));
  ASSIGN_OR_RETURN(const std::string signed_contents, sign_image(contents, key));
  return write_file_atomically(arguments.input_path, signed_contents, 0644);
}

Status run_inspect(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const TrustedKeys keys, load_trusted_keys(arguments.trusted_key_paths));
  ASSIGN_OR_RETURN(const std::string contents, read_file(arguments.input_path, max_image_bytes));
  ASSIGN_OR_RETURN(const Image image,
                   keys.empty() ? parse_image(contents) : verify_image(contents, keys));
  fmt::print("{}\n", format_manifest(image.manifest));
  return {};
}

int run_program(int argc, char** argv) {
  Arguments arguments;
  Status status;
  CLI::App app("Creates and inspects Dyad firmware images.", "dyad-image");
  app.require_subcommand(1);
  const auto add_command = [&](const char* name, const char* help, auto run_command) {
    return app.add_subcommand(name, help)->callback([&, run_command] {
      status = run_command(arguments);
    });
  };

  CLI::App* keygen = add_command("keygen", "Create a signing key unless it exists", run_keygen);
  keygen->add_option("--public-key", arguments.output_path, "Public key file to write")->required();

  CLI::App* pack = add_command("pack", "Make a signed image of a controller program", run_pack);
  pack->add_option("program", arguments.input_path, "The dyad-controller program")->required();
  pack->add_option("-o,--output", arguments.output_path, "Image file to write")->required();
  pack->add_option("--describe-with", arguments.describing_program_path,
                   "Take the manifest from this program's --describe instead");
  pack->add_option("--firmware-version", arguments.pack_options.version, "Override the version");
  pack->add_flag("--substitute", arguments.pack_options.substitute,
                 "Mark the image as a substitute for a previous release");

  CLI::App* sign = add_command("sign", "Replace an image's signature", run_sign);
  CLI::App* inspect = add_command("inspect", "Check an image and print its manifest", run_inspect);
  inspect->add_option("--trusted-key", arguments.trusted_key_paths, "Also check the signature")
      ->allow_extra_args(false);
  inspect->add_flag("--json")->description("Print JSON (the default)");

  for (CLI::App* command : {keygen, pack, sign}) {
    command->add_option("--key", arguments.private_key_path, "Private key file")->required();
  }
  for (CLI::App* command : {sign, inspect}) {
    command->add_option("image", arguments.input_path, "Image file")->required();
  }
  CLI11_PARSE(app, argc, argv);
  if (!status.ok()) {
    fmt::print(stderr, "dyad-image: {}\n", get_message(status));
  }
  return status.ok() ? 0 : 1;
}

}  // namespace
}  // namespace dyad::image

int main(int argc, char** argv) { return dyad::image::run_program(argc, argv); }
