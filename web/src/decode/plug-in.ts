/** What the decoders' thread decodes with. That of a replay puts in a pipeline of its own. */

import { Pipeline } from "./pipeline";

export const plugIn = { Pipeline };
